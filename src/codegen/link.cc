#include "codegen/link.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/error.h"

namespace lazuli::codegen {

namespace {

using code::Relocation;

struct Place {
  uint32_t group = 0;
  uint32_t offset = 0;
  uint32_t entry = 0;     // A procedure's index among its block's entries,
  uint32_t constant = 0;  // and among its constants.
};

class Linker {
 public:
  Linker(const FlatProgram& program, std::span<const CompiledProcedure> compiled)
      : program_(program),
        compiled_(compiled),
        procedures_(compiled.size()),
        objects_(program.objects.size()) {}

  code::Executable run() {
    for (const Group& group : program_.groups) link_group(group);
    const Place& entry = procedures_[program_.entry];
    code::Executable executable{{blocks_[entry.group].hash, entry.entry}, program_.uses_input};
    executable.may_spark = program_.may_spark;
    absl::flat_hash_set<Hash> needed{executable.entry.block};
    for (const code::NamedBlock& block : std::views::reverse(blocks_)) {
      if (!needed.contains(block.hash)) continue;
      for (const Hash& dependency : code::dependencies_of(block.bytes)) needed.insert(dependency);
    }
    for (code::NamedBlock& block : blocks_) {
      if (needed.erase(block.hash) != 0) executable.blocks.push_back(std::move(block));
    }
    return executable;
  }

 private:
  void link_group(const Group& group) {
    block_ = {};
    targets_.clear();
    code::NamedBlock named;
    const auto procedures = std::views::iota(group.first_procedure, group.end_procedure);
    const auto objects = std::views::iota(group.first_object, group.end_object);
    uint32_t constants = 0;
    for (const uint32_t id : procedures) named.symbols.push_back(place_procedure(id, constants));
    for (const uint32_t id : objects) {
      objects_[id] = {static_cast<uint32_t>(blocks_.size()), align(sizeof(uint64_t))};
      block_.image.append(program_.objects[id].words.size() * sizeof(uint64_t), '\0');
    }
    for (const uint32_t id : procedures) fix_procedure(id);
    for (const uint32_t id : objects) fill_object(id);
    named.bytes = block_.serialise();
    if (named.bytes.size() > code::kMaxBlockBytes) throw Error("a definition is too large to compile");
    named.hash = Hash::of(named.bytes);
    blocks_.push_back(std::move(named));
  }

  uint32_t align(size_t bytes) {
    block_.image.resize((block_.image.size() + bytes - 1) / bytes * bytes, code::kTrapInstruction);
    return block_.image.size();
  }

  code::Symbol place_procedure(uint32_t id, uint32_t& constants) {
    const Procedure& procedure = program_.procedures[id];
    const MachineCode& code = *compiled_[id].code;
    const uint32_t offset = align(kProcedureAlignment);
    procedures_[id] = {static_cast<uint32_t>(blocks_.size()), offset,
                       static_cast<uint32_t>(block_.entries.size()), constants};
    block_.image += code.bytes;
    for (const code::CallSite& site : code.call_sites)
      block_.call_sites.emplace_back(site).return_offset += offset;
    if (procedure.entry) {
      block_.entries.emplace_back(*procedure.entry).header.bits += offset;
      constants += procedure.entry->is_constant ? 1 : 0;
    }
    return {offset, static_cast<uint32_t>(code.bytes.size()), procedure.name};
  }

  void fix_procedure(uint32_t id) {
    for (const Fixup& fixup : compiled_[id].code->fixups) {
      Symbol symbol{Symbol::Kind::Code, id};
      if (fixup.target == Fixup::Target::Symbol) symbol = compiled_[id].symbols.at(fixup.index);
      if (fixup.target == Fixup::Target::Stub) symbol = {Symbol::Kind::Stub, fixup.index};
      refer(procedures_[id].offset + fixup.offset, fixup.form, symbol);
    }
  }

  void fill_object(uint32_t id) {
    uint32_t offset = objects_[id].offset;
    for (const Atom& word : program_.objects[id].words) {
      LAZULI_CHECK(!word.is_local());
      word.is_symbol() ? refer(offset, Fixup::Form::Absolute64, word.as_symbol())
                       : add(offset, Fixup::Form::Absolute64, word.value);
      offset += sizeof(uint64_t);
    }
  }

  void refer(uint32_t offset, Fixup::Form form, Symbol symbol) {
    const bool is_relative = form == Fixup::Form::Relative32;
    if (is_relative) add(offset, form, -uint64_t{offset});
    if (symbol.kind == Symbol::Kind::Stub) {
      add(offset, form,
          abi::address(static_cast<abi::Stub>(symbol.id)) - (is_relative ? abi::kStubsAddress : 0));
      if (is_relative) block_.relocations.push_back({offset, Relocation::Type::Stub32});
      return;
    }
    const Place& place = (symbol.kind == Symbol::Kind::Object ? objects_ : procedures_)[symbol.id];
    const uint32_t target = target_number(place.group);
    add(offset, form, value_in_block(symbol, place));
    Relocation::Type type =
        form == Fixup::Form::Absolute64 ? Relocation::Type::Address64 : Relocation::Type::Address32;
    if (is_relative) type = Relocation::Type::Relative32;
    LAZULI_CHECK(symbol.kind != Symbol::Kind::Header || type == Relocation::Type::Address64);
    if (symbol.kind == Symbol::Kind::Slot) {
      // The low half of a wider field is enough for a slot, since the sum does not carry.
      block_.relocations.push_back({offset, Relocation::Type::Slot32, target});
      if (is_relative) make_absolute(offset);
    } else if (!is_relative || target != 0) {
      block_.relocations.push_back({offset, type, target});
    }
  }

  // Makes a relative field count from address 0, not from the start of the image.
  void make_absolute(uint32_t offset) {
    add(offset, Fixup::Form::Relative32, -uint64_t{abi::kStubsAddress});
    block_.relocations.push_back({offset, Relocation::Type::Stub32});
  }

  [[nodiscard]] uint64_t value_in_block(Symbol symbol, const Place& place) const {
    switch (symbol.kind) {
      case Symbol::Kind::Header:
        return program_.procedures[symbol.id].entry.value().header.bits + place.offset;
      case Symbol::Kind::Slot:
        return place.constant * sizeof(uint64_t);
      case Symbol::Kind::Object:
        return place.offset + program_.objects[symbol.id].tag;
      default:
        return place.offset;
    }
  }

  uint32_t target_number(uint32_t group) {
    if (group == blocks_.size()) return 0;
    const auto [found, is_new] = targets_.try_emplace(blocks_[group].hash, targets_.size() + 1);
    if (is_new) block_.dependencies.push_back(blocks_[group].hash);
    return found->second;
  }

  void add(uint32_t offset, Fixup::Form form, uint64_t amount) {
    const size_t width = form == Fixup::Form::Absolute64 ? 8 : 4;
    uint64_t value = 0;
    std::memcpy(&value, &block_.image[offset], width);
    value += amount;
    std::memcpy(&block_.image[offset], &value, width);
  }

  const FlatProgram& program_;
  std::span<const CompiledProcedure> compiled_;
  std::vector<Place> procedures_;
  std::vector<Place> objects_;
  std::vector<code::NamedBlock> blocks_;  // One for each group so far.
  code::Block block_;
  absl::flat_hash_map<Hash, uint32_t> targets_;
};

}  // namespace

code::Executable link(const FlatProgram& program, std::span<const CompiledProcedure> compiled) {
  return Linker(program, compiled).run();
}

}  // namespace lazuli::codegen
