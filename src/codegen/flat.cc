#include "codegen/flat.h"

#include <absl/container/btree_map.h>
#include <fmt/ranges.h>

#include <array>
#include <string_view>

#include "base/bytes.h"

namespace lazuli::codegen {

namespace {

constexpr std::array<std::string_view, static_cast<size_t>(Op::Trap) + 1> kOpNames = {
    "move",       "primitive",     "load",      "allocate",  "box",       "unbox",  "shorten",
    "evaluate",   "evaluate_word", "constant",  "find_code", "find_cell", "call",   "blackhole",
    "safe_point", "spread",        "lanewise",  "reduce",    "jump",      "switch", "return",
    "enter",      "update",        "tail_call", "trap"};
constexpr std::array<std::string_view, 5> kSymbolNames = {"code", "header", "slot", "object", "stub"};

void write_numbers(ByteWriter& out, const auto& numbers) {
  out.varint(numbers.size());
  for (const auto number : numbers) out.varint(static_cast<uint64_t>(number));
}

void write_instruction(ByteWriter& out, const Instruction& instruction) {
  out.byte(static_cast<uint8_t>(instruction.op));
  write_numbers(out, instruction.results);
  out.varint(instruction.args.size());
  for (const Atom& atom : instruction.args) {
    out.byte(static_cast<uint8_t>(atom.kind) << 4 | static_cast<uint8_t>(atom.symbol_kind));
    out.varint(atom.value);
  }
  out.signed_varint(instruction.number);
  out.byte(static_cast<uint8_t>(instruction.primitive));
  out.byte(instruction.bits);
  out.varint(instruction.shapes.size());
  for (const Shape& shape : instruction.shapes) out.varint(uint64_t{shape.words} << 3 | shape.tag);
  write_numbers(out, instruction.cases);
  write_numbers(out, instruction.targets);
  out.byte((instruction.checks_heap ? 1 : 0) | (instruction.only_updates ? 2 : 0) |
           (instruction.expects_thunk ? 4 : 0));
}

std::string to_text(const Atom& atom) {
  if (atom.is_local()) return fmt::format("v{}", atom.value);
  if (!atom.is_symbol()) return fmt::format("{:#x}", atom.value);
  return fmt::format("{}.{}", kSymbolNames.at(static_cast<size_t>(atom.symbol_kind)), atom.value);
}

std::string to_text(const Instruction& instruction) {
  std::string text = "    ";
  if (!instruction.results.empty()) text += fmt::format("v{} = ", fmt::join(instruction.results, ", v"));
  text += instruction.op == Op::Primitive ? info(instruction.primitive).name
                                          : kOpNames.at(static_cast<size_t>(instruction.op));
  if (instruction.op == Op::Lanewise || instruction.op == Op::Reduce)
    text += fmt::format(" {}", info(instruction.primitive).name);
  for (const Atom& atom : instruction.args) text += " " + to_text(atom);
  if (instruction.number != 0) text += fmt::format(" {:+}", instruction.number);
  if (!instruction.cases.empty()) text += fmt::format(" [{:#x}]", fmt::join(instruction.cases, " "));
  if (!instruction.targets.empty()) text += fmt::format(" -> {}", fmt::join(instruction.targets, " "));
  if (!instruction.roots.empty()) text += fmt::format(" keeping v{}", fmt::join(instruction.roots, " v"));
  if (instruction.checks_heap) text += " (checks heap)";
  if (instruction.only_updates) text += " (only updates)";
  return text + "\n";
}

}  // namespace

std::vector<Symbol> extract_symbols(Procedure& procedure) {
  std::vector<Symbol> symbols;
  absl::btree_map<Symbol, uint32_t> numbers;
  for (Node& node : procedure.nodes) {
    for (Instruction& instruction : node.instructions) {
      for (Atom& atom : instruction.args) {
        if (!atom.is_symbol() || atom.symbol_kind == Symbol::Kind::Stub) continue;
        const auto [found, is_new] = numbers.try_emplace(atom.as_symbol(), symbols.size());
        if (is_new) symbols.push_back(atom.as_symbol());
        atom.value = found->second;
      }
    }
  }
  return symbols;
}

std::string fingerprint(const Procedure& procedure) {
  ByteWriter out;
  out.byte(procedure.is_thunk() ? 1 : 0);
  write_numbers(out, procedure.locals);
  write_numbers(out, procedure.params);
  for (const Node& node : procedure.nodes) {
    out.byte(node.is_cold ? 1 : 0);
    out.varint(node.instructions.size());
    for (const Instruction& instruction : node.instructions) write_instruction(out, instruction);
  }
  return out.take();
}

std::string to_text(const Procedure& procedure) {
  std::string text = fmt::format("{} (v{})\n", procedure.name, fmt::join(procedure.params, ", v"));
  for (Label label = 0; label < procedure.nodes.size(); ++label) {
    text += fmt::format("  {}:{}\n", label, procedure.nodes[label].is_cold ? " cold" : "");
    for (const Instruction& instruction : procedure.nodes[label].instructions) text += to_text(instruction);
  }
  return text;
}

}  // namespace lazuli::codegen
