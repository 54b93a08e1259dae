#include "code/executable.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"

namespace lazuli::code {

namespace {

constexpr uint8_t kUsesInput = 1;
constexpr uint8_t kMaySpark = 2;
constexpr std::string_view kMagic = "LZEX";

}  // namespace

std::string Executable::serialise() const {
  ByteWriter out;
  out.raw(kMagic);
  out.varint(kBlockVersion);
  out.hash(entry.block);
  out.varint(entry.index);
  out.byte((uses_input ? kUsesInput : 0) | (may_spark ? kMaySpark : 0));
  out.varint(blocks.size());
  for (const NamedBlock& block : blocks) {
    out.hash(block.hash);
    out.sized(block.bytes);
    out.varint(block.symbols.size());
    for (const Symbol& symbol : block.symbols) {
      out.varint(symbol.offset);
      out.varint(symbol.size);
      out.sized(symbol.name);
    }
  }
  out.varint(shapes.size());
  for (const Shape& shape : shapes) {
    out.varint(shape.header);
    out.sized(shape.constructor);
  }
  return out.take();
}

Executable Executable::parse(std::string_view bytes) {
  ByteReader in(bytes);
  if (in.raw(kMagic.size()) != kMagic) throw Error("this is not a compiled program");
  if (const uint64_t version = in.varint(); version != kBlockVersion) {
    throw Error("the compiled program has version {}, but this program runs version {}", version,
                kBlockVersion);
  }
  Executable executable;
  executable.entry = {in.hash(), static_cast<uint32_t>(in.varint())};
  const uint8_t flags = in.byte();
  executable.uses_input = (flags & kUsesInput) != 0;
  executable.may_spark = (flags & kMaySpark) != 0;
  for (size_t blocks = in.count(); blocks > 0; --blocks) {
    NamedBlock block{in.hash(), std::string(in.sized())};
    for (size_t symbols = in.count(); symbols > 0; --symbols) {
      block.symbols.push_back(
          {static_cast<uint32_t>(in.varint()), static_cast<uint32_t>(in.varint()), std::string(in.sized())});
    }
    executable.blocks.push_back(std::move(block));
  }
  for (size_t shapes = in.count(); shapes > 0; --shapes)
    executable.shapes.push_back({in.varint(), std::string(in.sized())});
  if (!in.done()) throw Error("the compiled program has bytes past its end");
  return executable;
}

std::string_view Executable::function_at(const Hash& block, uint32_t offset) const {
  for (const NamedBlock& candidate : blocks) {
    if (candidate.hash != block) continue;
    for (const Symbol& symbol : candidate.symbols) {
      if (offset - symbol.offset < symbol.size) return symbol.name;
    }
  }
  return {};
}

bool Executable::mentions(std::string_view part) const {
  const auto has_it = [&](const Symbol& symbol) { return symbol.name.find(part) != std::string::npos; };
  return std::ranges::any_of(
      blocks, [&](const NamedBlock& block) { return std::ranges::any_of(block.symbols, has_it); });
}

}  // namespace lazuli::code
