#include "graph/thunks/thunk_keys.h"

#include <algorithm>
#include <vector>

#include "code/snapshot.h"
#include "graph/packets/packet.h"
#include "graph/repair/paths.h"

namespace lazuli::graph {
namespace {

constexpr size_t kNamesPerTree = 48;
constexpr size_t kMostKeyBytes = 256;

enum Form : uint8_t { kImmediate, kName, kCode, kConstructor, kBytes };

bool has_fields(Value value) {
  return value.is_evaluated() && (value.kind() == Kind::Constructor || value.kind() == Kind::Function);
}

}  // namespace

void ThunkKeys::name(std::span<const TreeRecipes::Sent> trees, const CodeTable& code) {
  names_.clear();
  for (const TreeRecipes::Sent& tree : trees) {
    ByteWriter start;
    start.varint(tree.slot);
    names_.try_emplace(follow(tree.value).bits, start.view());
    std::vector<std::pair<Value, std::string>> named{{tree.recipe, start.take()}};
    for (size_t next = 0; next < named.size(); ++next) {
      const auto [object, name] = named[next];
      if (next > 0 && !has_fields(object)) continue;
      for (size_t field = 0; field < object.header().pointers() && named.size() < kNamesPerTree; ++field) {
        const Value value = follow(object.pointer(field));
        ByteWriter step;
        step.varint(step_from(object.header(), field, code));
        const std::string longer = name + step.take();
        if (!is_leaf(value) && names_.try_emplace(value.bits, longer).second)
          named.emplace_back(value, longer);
      }
    }
  }
}

std::optional<std::string_view> ThunkKeys::key_of(Value thunk, Header header, const CodeTable& code) {
  out_.clear();
  out_.varint(code.of(header).number);
  return write_fields(thunk.object() + 1, header, code) ? std::optional(out_.view()) : std::nullopt;
}

bool ThunkKeys::write_fields(const uint64_t* words, Header header, const CodeTable& code) {
  for (size_t i = 0; i < header.raws(); ++i)
    out_.signed_varint(static_cast<int64_t>(words[header.pointers() + i]));
  return std::all_of(words, words + header.pointers(),
                     [&](uint64_t word) { return write(Value{word}, code); });
}

bool ThunkKeys::write(Value value, const CodeTable& code) {
  if (out_.size() > kMostKeyBytes) return false;
  value = follow(value);
  if (value.is_immediate()) {
    out_.byte(kImmediate);
    out_.signed_varint(2 * value.payload() + (value == Value::small_word(value.payload()) ? 0 : 1));
    return true;
  }
  if (const auto found = names_.find(value.bits); found != names_.end()) {
    out_.byte(kName);
    out_.sized(found->second);
    return true;
  }
  const Header header = value.header();
  switch (header.kind()) {
    case Kind::Constructor:
      out_.byte(kConstructor);
      out_.varint(header.low());
      out_.byte(header.pointers());
      out_.byte(header.raws());
      return write_fields(value.object() + 1, header, code);
    case Kind::Function:
    case Kind::Thunk:
    case Kind::Selector: {
      const std::optional<Snapshot> snapshot = Snapshot::of(value, header);
      out_.byte(kCode);
      out_.varint(code.of(header).number);
      return snapshot && write_fields(snapshot->fields().data(), header, code);
    }
    case Kind::Bytes:
      if (value.bytes().size() > kMostKeyBytes) return false;
      out_.byte(kBytes);
      out_.sized(value.bytes());
      return true;
    default:
      return false;
  }
}

}  // namespace lazuli::graph
