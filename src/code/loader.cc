#include "code/loader.h"

#include <absl/container/flat_hash_set.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "code/abi.h"
#include "code/frame_table.h"

namespace lazuli::code {

namespace {

constexpr uint32_t kPageBytes = 4096;

uint32_t page_above(size_t address) { return (address + kPageBytes - 1) / kPageBytes * kPageBytes; }

void* pointer_to(uint32_t address) {
  return reinterpret_cast<void*>(uintptr_t{address});  // NOLINT(performance-no-int-to-ptr)
}

void reserve_addresses(int placement) {
  void* wanted = pointer_to(abi::kBlocksAddress);
  if (mmap(wanted, abi::kBlocksEnd - abi::kBlocksAddress, PROT_NONE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | placement, -1, 0) != wanted) {
    throw Error("cannot reserve the addresses for code, from {:#x}", abi::kBlocksAddress);
  }
}

template <typename Number>
void add_at(std::string& image, uint32_t offset, Number amount) {
  Number number = 0;
  std::memcpy(&number, &image[offset], sizeof number);
  number += amount;
  std::memcpy(&image[offset], &number, sizeof number);
}

}  // namespace

Loader& Loader::instance() {
  static Loader loader;
  return loader;
}

Loader::Loader() {
  if (!__builtin_cpu_supports("x86-64-v3")) {
    throw Error("this processor is too old: Lazuli needs x86-64-v3 (AVX2 and BMI2)");
  }
  reserve_addresses(MAP_FIXED_NOREPLACE);
  reserve_frames();
}

void Loader::add(const Hash& hash, std::string_view bytes) { add(std::array{BlockView{hash, bytes}}); }

void Loader::add(std::span<const BlockView> blocks) {
  std::vector<std::vector<Hash>> dependencies;
  dependencies.reserve(blocks.size());
  size_t most_bytes = kPageBytes;
  for (const auto& [hash, bytes] : blocks) {
    if (Hash::of(bytes) != hash) throw Error("block {} does not match its hash", hash.hex());
    dependencies.push_back(Block::parse(bytes).dependencies);
    most_bytes += bytes.size() + kImageAlignment;
  }
  const std::scoped_lock lock(mutex_);
  unpublished_.reserve(most_bytes);
  for (size_t i = 0; i < blocks.size(); ++i) {
    hold(blocks[i].first, blocks[i].second, std::move(dependencies[i]));
    map_ready();
  }
  publish();
}

Header Loader::load(const Executable& executable) {
  std::vector<BlockView> blocks;
  blocks.reserve(executable.blocks.size());
  for (const NamedBlock& block : executable.blocks) blocks.emplace_back(block.hash, block.bytes);
  add(blocks);
  const MappedEntry* entry = find(executable.entry);
  if (entry == nullptr && is_full()) throw Error("this process has no room for more code");
  if (entry == nullptr) throw Error("the compiled program lacks its entry or a block that the entry needs");
  if (std::getenv("LAZULI_PERF_MAP") != nullptr) write_perf_map(executable);
  return entry->header;
}

void Loader::hold(const Hash& hash, std::string_view bytes, std::vector<Hash> dependencies) {
  if (is_held(hash)) return;
  Held& held = blocks_.emplace(hash, Held{hash, std::string(bytes), std::move(dependencies)}).first->second;
  for (const Hash& dependency : held.dependencies) {
    if (is_mapped(dependency)) continue;
    ++held.unmapped_dependencies;
    waiting_for_[dependency].push_back(&held);
  }
  if (held.unmapped_dependencies == 0) ready_.push_back(&held);
}

void Loader::map_ready() {
  while (!ready_.empty() && map(*ready_.back())) {
    const auto waiting = waiting_for_.extract(ready_.back()->hash);
    ready_.pop_back();
    if (waiting.empty()) continue;
    for (Held* user : waiting.mapped()) {
      if (--user->unmapped_dependencies == 0) ready_.push_back(user);
    }
  }
}

bool Loader::map(Held& held) {
  Block block = Block::parse(held.bytes);
  block.image.resize((block.image.size() / kImageAlignment + 1) * kImageAlignment, kTrapInstruction);
  const size_t address = next_page_ + unpublished_.size();
  const size_t constants = std::ranges::count_if(block.entries, &Entry::is_constant);
  if (address + block.image.size() > abi::kBlocksEnd || next_slot_ + constants > abi::kMaxConstants)
    return false;
  if (constants > 0) held.first_slot = std::exchange(next_slot_, next_slot_ + constants);
  for (const CallSite& site : block.call_sites) add_frame(address, site);
  held.address = address;
  held.size = block.image.size();
  held.kernel_name = block.kernel_name;
  relocate(block, held);
  unpublished_ += block.image;
  by_address_[address] = &held;

  held.entries.reserve(block.entries.size());
  uint32_t slot = held.first_slot;
  for (const Entry& entry : block.entries) {
    const EntryName name{held.hash, static_cast<uint32_t>(held.entries.size())};
    held.entries.push_back({name, Header{entry.header.bits + address}, entry.is_constant, entry.is_cheap,
                            entry.is_constant ? slot++ : 0});
  }
  return true;
}

void Loader::relocate(Block& block, const Held& held) const {
  for (const auto& [offset, type, target_number] : block.relocations) {
    const Held& target = target_number == 0 ? held : blocks_.at(held.dependencies[target_number - 1]);
    switch (type) {
      case Relocation::Type::Address32:
        add_at<uint32_t>(block.image, offset, target.address);
        break;
      case Relocation::Type::Address64:
        add_at<uint64_t>(block.image, offset, target.address);
        break;
      case Relocation::Type::Relative32:
        add_at<uint32_t>(block.image, offset, target.address - held.address);
        break;
      case Relocation::Type::Stub32:
        add_at<uint32_t>(block.image, offset, abi::kStubsAddress - held.address);
        break;
      case Relocation::Type::Slot32:
        add_at<uint32_t>(block.image, offset, target.first_slot * sizeof(uint64_t));
        break;
    }
  }
}

void Loader::publish() {
  unpublished_.resize(page_above(unpublished_.size()), kTrapInstruction);
  if (!unpublished_.empty()) {
    void* const pages = pointer_to(next_page_);
    LAZULI_CHECK(mprotect(pages, unpublished_.size(), PROT_READ | PROT_WRITE) == 0);
    std::memcpy(pages, unpublished_.data(), unpublished_.size());
    LAZULI_CHECK(mprotect(pages, unpublished_.size(), PROT_READ | PROT_EXEC) == 0);
  }
  next_page_ += unpublished_.size();
  std::string().swap(unpublished_);
}

void Loader::write_perf_map(const Executable& executable) const {
  const std::scoped_lock lock(mutex_);
  std::ofstream out(fmt::format("/tmp/perf-{}.map", getpid()), std::ios::app);
  for (const NamedBlock& block : executable.blocks) {
    const uint32_t address = blocks_.at(block.hash).address;
    for (const Symbol& symbol : block.symbols) {
      out << fmt::format("{:x} {:x} {}\n", address + symbol.offset, symbol.size, symbol.name);
    }
  }
}

bool Loader::is_held(const Hash& block) const {
  const std::scoped_lock lock(mutex_);
  return blocks_.contains(block);
}

bool Loader::is_mapped(const Hash& block) const {
  const std::scoped_lock lock(mutex_);
  const auto found = blocks_.find(block);
  return found != blocks_.end() && found->second.address != 0;
}

bool Loader::is_full() const {
  const std::scoped_lock lock(mutex_);
  return !ready_.empty();
}

std::vector<Hash> Loader::missing(const Hash& block) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Hash> result;
  absl::flat_hash_set<Hash> seen;
  for (std::vector<Hash> open{block}; !open.empty();) {
    const Hash next = open.back();
    open.pop_back();
    if (is_mapped(next) || !seen.insert(next).second) continue;
    if (!is_held(next)) result.push_back(next);
    std::ranges::copy(dependencies(next), std::back_inserter(open));
  }
  return result;
}

std::string_view Loader::bytes(const Hash& block) const {
  const std::scoped_lock lock(mutex_);
  const auto found = blocks_.find(block);
  return found == blocks_.end() ? std::string_view{} : found->second.bytes;
}

std::span<const Hash> Loader::dependencies(const Hash& block) const {
  const std::scoped_lock lock(mutex_);
  const auto found = blocks_.find(block);
  return found == blocks_.end() ? std::span<const Hash>{} : found->second.dependencies;
}

const MappedEntry* Loader::find(const EntryName& name) const {
  const std::scoped_lock lock(mutex_);
  const auto found = blocks_.find(name.block);
  if (found == blocks_.end() || name.index >= found->second.entries.size()) return nullptr;
  return &found->second.entries[name.index];
}

std::pair<uint32_t, uint32_t> Loader::place_of(const Hash& block) const {
  const std::scoped_lock lock(mutex_);
  return {blocks_.at(block).address, blocks_.at(block).first_slot};
}

std::string_view Loader::kernel_name(const Hash& block) const {
  const std::scoped_lock lock(mutex_);
  const auto found = blocks_.find(block);
  return found == blocks_.end() ? std::string_view{} : found->second.kernel_name;
}

std::optional<CodeLocation> Loader::locate(uint32_t address) const {
  const std::scoped_lock lock(mutex_);
  const auto after = by_address_.upper_bound(address);
  if (after == by_address_.begin()) return std::nullopt;
  const Held& held = *std::prev(after)->second;
  if (address - held.address >= held.size) return std::nullopt;
  return CodeLocation{held.hash, address - held.address};
}

size_t Loader::mapped_bytes() const {
  const std::scoped_lock lock(mutex_);
  return next_page_ - abi::kBlocksAddress;
}

void Loader::clear() {
  const std::scoped_lock lock(mutex_);
  reserve_addresses(MAP_FIXED);
  clear_frames();
  by_address_.clear();
  waiting_for_.clear();
  blocks_.clear();
  ready_.clear();
  next_page_ = abi::kBlocksAddress;
  next_slot_ = 0;
}

}  // namespace lazuli::code
