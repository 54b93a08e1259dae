#include "code/block.h"

#include "base/bytes.h"
#include "base/error.h"

namespace lazuli::code {

namespace {

constexpr std::string_view kMagic = "LZBK";
constexpr uint32_t kMinCallSiteGapBytes = 4;

void require(bool condition, std::string_view what) {
  if (!condition) throw Error("malformed block: {}", what);
}

uint32_t read_at_most(ByteReader& in, uint64_t limit, std::string_view what) {
  const uint64_t value = in.varint();
  require(value <= limit, what);
  return static_cast<uint32_t>(value);
}

std::vector<Hash> read_start(ByteReader& in) {
  require(in.rest().size() <= kMaxBlockBytes, "it is too large");
  require(in.raw(kMagic.size()) == kMagic, "it does not start as a block does");
  if (const uint64_t version = in.varint(); version != kBlockVersion) {
    throw Error("the block has version {}, but this program runs version {}", version, kBlockVersion);
  }
  std::vector<Hash> dependencies;
  for (size_t left = in.count(); left > 0; --left) dependencies.push_back(in.hash());
  return dependencies;
}

Entry read_entry(ByteReader& in, const Block& block) {
  const Header header{in.word()};
  const uint32_t flags = read_at_most(in, 3, "an entry has unknown flags");
  const Entry entry{header, (flags & 1) != 0, (flags & 2) != 0};
  require(header.low() < block.image.size(), "an entry lies outside the image");
  require(header.is_thunk() || header.kind() == Kind::Function, "an entry is not a thunk or a function");
  require(!entry.is_constant || header == Header::make(Kind::Thunk, header.low()),
          "a constant is not a thunk without free variables");
  return entry;
}

Relocation read_relocation(ByteReader& in, const Block& block) {
  constexpr std::string_view kOutside = "a relocation lies outside the image";
  Relocation relocation;
  relocation.offset = read_at_most(in, block.image.size(), kOutside);
  relocation.type = static_cast<Relocation::Type>(
      read_at_most(in, static_cast<uint8_t>(Relocation::Type::Slot32), "a relocation has an unknown type"));
  relocation.target = read_at_most(in, block.dependencies.size(), "a relocation has an unknown target");
  const size_t width = relocation.type == Relocation::Type::Address64 ? 8 : 4;
  require(relocation.offset + width <= block.image.size(), kOutside);
  return relocation;
}

CallSite read_call_site(ByteReader& in, const Block& block) {
  const uint32_t previous = block.call_sites.empty() ? 0 : block.call_sites.back().return_offset;
  const uint32_t gap = read_at_most(in, block.image.size() - previous, "a call lies outside the image");
  require(gap >= kMinCallSiteGapBytes, "two calls overlap");
  const uint32_t shape = read_at_most(in, 2 * UINT16_MAX + 1, "a frame is too large");
  CallSite site{previous + gap, shape >> 1, (shape & 1) != 0};
  for (size_t left = in.count(); left > 0; --left) {
    const uint64_t root = in.varint();
    require(root < site.frame_words, "a root lies outside its frame");
    require(site.roots.empty() || root > site.roots.back(), "a frame's roots are out of order");
    site.roots.push_back(static_cast<uint16_t>(root));
  }
  if (const uint32_t place = read_at_most(in, site.roots.size(), "a frame's thunk is not among its roots"))
    site.thunk = site.roots[place - 1];
  require(!site.only_updates || site.roots.size() == 1, "a frame that only updates needs exactly one root");
  return site;
}

}  // namespace

std::string Block::serialise() const {
  ByteWriter out;
  out.raw(kMagic);
  out.varint(kBlockVersion);
  out.varint(dependencies.size());
  for (const Hash& hash : dependencies) out.hash(hash);
  out.sized(image);
  out.varint(entries.size());
  for (const Entry& entry : entries) {
    out.word(entry.header.bits);
    out.varint((entry.is_constant ? 1 : 0) | (entry.is_cheap ? 2 : 0));
  }
  out.varint(relocations.size());
  for (const Relocation& relocation : relocations) {
    out.varint(relocation.offset);
    out.varint(static_cast<uint8_t>(relocation.type));
    out.varint(relocation.target);
  }
  out.varint(call_sites.size());
  uint32_t previous = 0;
  for (const CallSite& site : call_sites) {
    out.varint(site.return_offset - std::exchange(previous, site.return_offset));
    out.varint(uint64_t{site.frame_words} << 1 | (site.only_updates ? 1 : 0));
    out.varint(site.roots.size());
    for (const uint16_t root : site.roots) out.varint(root);
    out.varint(site.thunk ? 1 + std::ranges::find(site.roots, *site.thunk) - site.roots.begin() : 0);
  }
  out.sized(kernel_name);
  return out.take();
}

Block Block::parse(std::string_view bytes) {
  ByteReader in(bytes);
  Block block;
  block.dependencies = read_start(in);
  block.image = in.sized();
  for (size_t left = in.count(); left > 0; --left) block.entries.push_back(read_entry(in, block));
  for (size_t left = in.count(); left > 0; --left) block.relocations.push_back(read_relocation(in, block));
  for (size_t left = in.count(); left > 0; --left) block.call_sites.push_back(read_call_site(in, block));
  block.kernel_name = in.sized();
  require(in.done(), "it has bytes past its end");
  return block;
}

std::vector<Hash> dependencies_of(std::string_view block_bytes) {
  ByteReader in(block_bytes);
  return read_start(in);
}

}  // namespace lazuli::code
