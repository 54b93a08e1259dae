#include "codegen/object_file.h"

#include <absl/container/flat_hash_map.h>
#include <llvm/ADT/StringExtras.h>
#include <llvm/Object/ELF.h>
#include <llvm/Object/StackMapParser.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "codegen/emit.h"

namespace lazuli::codegen {

namespace {

using Elf = llvm::object::ELF64LEFile;
using StackMap = llvm::StackMapParser<llvm::endianness::little>;
using llvm::cantFail;

constexpr uint16_t kStackPointerRegister = 7;  // As DWARF numbers it.

uint32_t number_in(llvm::StringRef name) {
  uint32_t number = 0;
  if (name.drop_front().getAsInteger(10, number)) throw Error("the generated code refers to {}", name.str());
  return number;
}

Fixup::Form form_of(uint32_t type) {
  switch (type) {
    case llvm::ELF::R_X86_64_32:
    case llvm::ELF::R_X86_64_32S:
      return Fixup::Form::Absolute32;
    case llvm::ELF::R_X86_64_64:
      return Fixup::Form::Absolute64;
    case llvm::ELF::R_X86_64_PC32:
    case llvm::ELF::R_X86_64_PLT32:
      return Fixup::Form::Relative32;
    default:
      throw Error("the generated code has a relocation of type {}", type);
  }
}

bool is_constant(StackMap::LocationKind kind) {
  return kind == StackMap::LocationKind::Constant || kind == StackMap::LocationKind::ConstantIndex;
}

code::CallSite call_site(const StackMap::RecordAccessor& record, uint64_t frame_bytes,
                         const Procedure& procedure) {
  if (frame_bytes / sizeof(uint64_t) > UINT16_MAX) throw Error("a function is too large to compile");
  code::CallSite site{record.getInstructionOffset(), static_cast<uint32_t>(frame_bytes / sizeof(uint64_t))};
  // The third location counts the operands that come before the roots: the thunk, and then the slots. Neither
  // is ever a constant, but in a call that LLVM has found dead, and kept.
  const unsigned apart = record.getLocation(2).getSmallConstant();
  for (unsigned i = 0; i < apart; ++i) {
    if (is_constant(record.getLocation(3 + i).getKind())) return site;
  }
  bool has_slots = false;
  for (const auto& location : record.locations()) {
    const StackMap::LocationKind kind = location.getKind();
    if (is_constant(kind)) continue;
    LAZULI_CHECK(kind != StackMap::LocationKind::Register &&
                 location.getDwarfRegNum() == kStackPointerRegister);
    const size_t word = location.getOffset() / sizeof(uint64_t);
    if (kind == StackMap::LocationKind::Indirect) {
      site.roots.push_back(word);
      continue;
    }
    for (const uint32_t slot : procedure.slot_roots.at(record.getID() - kFirstSlotsId))
      site.roots.push_back(word + slot);
    has_slots = true;
  }
  LAZULI_CHECK(has_slots == (record.getID() >= kFirstSlotsId));
  if (apart > (has_slots ? 1 : 0)) site.thunk = site.roots.at(0);
  std::ranges::sort(site.roots);
  site.roots.erase(std::ranges::unique(site.roots).begin(), site.roots.end());
  site.only_updates = record.getID() == kOnlyUpdatesId && site.roots.size() == 1;
  return site;
}

class ObjectFile {
 public:
  ObjectFile(std::string_view bytes, std::span<const Procedure* const> sources)
      : sources_(sources),
        elf_(cantFail(Elf::create(bytes))),
        sections_(cantFail(elf_.sections())),
        relocations_(sections_.size()) {
    for (const auto& section : sections_) {
      if (section.sh_type == llvm::ELF::SHT_RELA)
        relocations_[section.sh_info] = cantFail(elf_.relas(section));
      if (section.sh_type != llvm::ELF::SHT_SYMTAB) continue;
      symbols_ = cantFail(elf_.symbols(&section));
      names_ = cantFail(elf_.getStringTableForSymtab(section));
    }
  }

  void read_procedures(std::vector<MachineCode>& procedures) {
    for (const auto& symbol : symbols_) {
      if (symbol.getType() != llvm::ELF::STT_FUNC || symbol.isUndefined()) continue;
      placed_.clear();
      place_section(symbol.st_shndx, procedures.at(number_in(name_of(symbol))));
    }
    for (size_t index = 0; index < sections_.size(); ++index) {
      if (cantFail(elf_.getSectionName(sections_[index])) == ".llvm_stackmaps")
        read_frames(index, procedures);
    }
  }

 private:
  [[nodiscard]] llvm::StringRef name_of(const Elf::Elf_Sym& symbol) const {
    return cantFail(symbol.getName(names_));
  }
  [[nodiscard]] llvm::ArrayRef<uint8_t> contents(size_t section) const {
    return cantFail(elf_.getSectionContents(sections_[section]));
  }

  // Appends part of a section, once, and returns its offset and whether it is new.
  std::pair<uint32_t, bool> place(size_t section, uint64_t start, uint64_t size, MachineCode& code) {
    const uint64_t alignment = sections_[section].sh_addralign;
    LAZULI_CHECK(alignment <= kProcedureAlignment);
    const uint32_t offset = llvm::alignTo(code.bytes.size(), alignment);
    const auto [found, is_new] = placed_.try_emplace(std::pair(section, start), offset);
    if (is_new) {
      code.bytes.resize(offset);
      code.bytes += llvm::toStringRef(contents(section).slice(start, size));
    }
    return {found->second, is_new};
  }

  uint32_t place_section(size_t section, MachineCode& code) {
    const auto [offset, is_new] = place(section, 0, sections_[section].sh_size, code);
    if (!is_new) return offset;
    for (const auto& relocation : relocations_[section]) add_fixup(relocation, offset, code);
    return offset;
  }

  void add_fixup(const Elf::Elf_Rela& relocation, uint32_t section_offset, MachineCode& code) {
    Fixup fixup{static_cast<uint32_t>(section_offset + relocation.r_offset),
                form_of(relocation.getType(false))};
    const Elf::Elf_Sym& symbol = symbols_[relocation.getSymbol(false)];
    int64_t addend = relocation.r_addend;
    if (symbol.isUndefined()) {
      fixup.target = name_of(symbol).front() == kStubLetter ? Fixup::Target::Stub : Fixup::Target::Symbol;
      fixup.index = number_in(name_of(symbol));
    } else if (const uint64_t size = sections_[symbol.st_shndx].sh_entsize; size != 0) {
      // A pool of constants, which all the functions share.
      const uint64_t start =
          symbol.getType() == llvm::ELF::STT_SECTION ? std::exchange(addend, 0) : uint64_t{symbol.st_value};
      addend += place(symbol.st_shndx, start, size, code).first;
    } else {
      addend += static_cast<int64_t>(place_section(symbol.st_shndx, code) + symbol.st_value);
    }
    std::memcpy(&code.bytes[fixup.offset], &addend, fixup.form == Fixup::Form::Absolute64 ? 8 : 4);
    code.fixups.push_back(fixup);
  }

  // The section has one relocation for each function that it lists.
  void read_frames(size_t section, std::vector<MachineCode>& procedures) const {
    const StackMap map(contents(section));
    LAZULI_CHECK(relocations_[section].size() == map.getNumFunctions());
    unsigned next_record = 0;
    for (unsigned i = 0; i < map.getNumFunctions(); ++i) {
      const Elf::Elf_Sym& symbol = symbols_[relocations_[section][i].getSymbol(false)];
      const uint32_t number = number_in(name_of(symbol));
      std::vector<code::CallSite>& sites = procedures.at(number).call_sites;
      while (sites.size() < map.getFunction(i).getRecordCount()) {
        sites.push_back(
            call_site(map.getRecord(next_record++), map.getFunction(i).getStackSize(), *sources_[number]));
      }
    }
  }

  std::span<const Procedure* const> sources_;
  Elf elf_;
  Elf::Elf_Shdr_Range sections_;
  std::vector<Elf::Elf_Rela_Range> relocations_;  // For each section.
  Elf::Elf_Sym_Range symbols_;
  llvm::StringRef names_;
  absl::flat_hash_map<std::pair<size_t, uint64_t>, uint32_t> placed_;  // In the current procedure.
};

}  // namespace

std::vector<MachineCode> read_object_file(std::string_view bytes,
                                          std::span<const Procedure* const> procedures) {
  std::vector<MachineCode> compiled(procedures.size());
  ObjectFile(bytes, procedures).read_procedures(compiled);
  return compiled;
}

}  // namespace lazuli::codegen
