#include "graph/thunks/lazy_arrays.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "base/switch.h"
#include "code/snapshot.h"
#include "graph/memo/entry_values.h"
#include "graph/tables.h"
#include "graph/thunks/families.h"

namespace lazuli::graph {
namespace {

Switch kLazyArrays{"lazy-arrays", true};

// A larger value goes in the packet, where it keeps its sharing.
constexpr int64_t kInlineWords = 16;

// An element is a small value, or one of the first two of these. A thunk's pointers follow, each a small
// value or one of the last two, and then its raw words, as differences from the last thunk's.
enum Form : uint8_t {
  kThunk = kFirstFreeForm,  // Of the last one's code.
  kNewCode,                 // varint
  kSame,                    // As in the last thunk.
  kVariable,                // varint: its place in Image::variables
};

using Words = std::array<uint64_t, 2 * kMaxFields>;

const Costs::Verdict& verdict_on(Tables& tables, Header code) {
  return tables.costs.verdict(tables.code.of(code).number);
}

[[noreturn]] void malformed() { throw Error("malformed graph message: a bad lazy array"); }

// Writes thunks, each by how it differs from the one before.
class ThunkWriter {
 public:
  ThunkWriter(Tables& tables, ByteWriter& out) : tables_(tables), out_(out) {}

  // Returns false if it is no thunk that may be copied.
  bool write(Value thunk) {
    const Header header = thunk.header();
    if (header != header_ && (header.kind() != Kind::Thunk || !verdict_on(tables_, header).is_repeatable()))
      return false;
    const size_t count = header.pointers() + header.raws();
    if (!copy_fields(thunk, header, words_.data())) return false;

    out_.byte(header == header_ ? kThunk : kNewCode);
    if (std::exchange(header_, header) != header) {
      out_.varint(tables_.code.of(header).number);
      tables_.findings.note_shared(tables_.code.of(header).number);
      std::fill_n(last_.begin(), count, 0);
    }
    for (size_t i = 0; i < header.pointers(); ++i)
      std::exchange(last_[i], words_[i]) == words_[i] ? out_.byte(kSame) : write_variable(Value{words_[i]});
    for (size_t i = header.pointers(); i < count; ++i)
      out_.signed_varint(static_cast<int64_t>(words_[i] - std::exchange(last_[i], words_[i])));
    return true;
  }

  std::vector<Value> variables;

 private:
  void write_variable(Value value) {
    if (write_small_value(out_, value, kInlineWords)) return;
    value = follow(value);
    const auto [found, is_new] = places_.try_emplace(value.bits, variables.size());
    if (is_new) variables.push_back(value);
    out_.byte(kVariable);
    out_.varint(found->second);
  }

  Tables& tables_;
  ByteWriter& out_;
  Header header_;
  Words words_{};
  Words last_{};
  absl::flat_hash_map<uint64_t, size_t> places_;
};

class ThunkReader {
 public:
  ThunkReader(Tables& tables, ByteReader& in, Value variables, PeerId sender)
      : tables_(tables), in_(in), variables_(variables), sender_(sender) {}

  Value read_element() {
    const uint8_t form = ByteReader(in_).byte();
    if (form < kFirstFreeForm) return read_small_value(in_, tables_.heap);
    if (in_.byte() == kNewCode) read_code();
    if (form > kNewCode || header_.kind() != Kind::Thunk) malformed();
    const size_t count = header_.pointers() + header_.raws();
    for (size_t i = 0; i < header_.pointers(); ++i) read_variable(last_[i]);
    for (size_t i = header_.pointers(); i < count; ++i) last_[i] += in_.signed_varint();
    const Value thunk = tables_.heap.allocate_small(header_, true);
    for (size_t i = 0; i < header_.pointers(); ++i) tables_.heap.write(thunk.pointer(i), Value{last_[i]});
    for (size_t i = header_.pointers(); i < count; ++i) thunk.object()[1 + i] = last_[i];
    return thunk;
  }

 private:
  void read_code() {
    const CodeTable::Code& code = tables_.code.at(in_.varint());
    header_ = code.header;
    std::fill_n(last_.begin(), header_.pointers() + header_.raws(), 0);
    take_word_for(tables_, code.number, sender_);
    tables_.findings.note_shared(code.number);
  }

  void read_variable(uint64_t& word) {
    if (ByteReader(in_).byte() < kFirstFreeForm) {
      word = read_small_value(in_, tables_.heap).bits;
      return;
    }
    const uint8_t form = in_.byte();
    if (form == kSame && word != 0) return;
    const uint64_t place = in_.varint();
    if (form != kVariable || place >= variables_.header().low()) malformed();
    word = variables_.pointer(place).bits;
  }

  Tables& tables_;
  ByteReader& in_;
  Value variables_;
  PeerId sender_;
  Header header_;
  Words last_{};
};

}  // namespace

void LazyArrays::Image::write(ByteWriter& out) const {
  out.varint(variables.header().low());
  for (const Digest& name : names) out.raw(name.view());
  out.varint(gaps.size());
  for (uint32_t last = 0; const auto& [begin, end] : gaps) {
    out.varint(begin - std::exchange(last, end));
    out.varint(end - begin);
  }
  out.varint(bytes.size());
}

LazyArrays::Image LazyArrays::Image::read(ByteReader& in, heap::Heap& heap, size_t length) {
  Image image{.variables = heap.allocate(Header::make(Kind::Array, in.count()))};
  std::ranges::fill(image.variables.pointers(), Value{});
  while (image.names.size() < image.variables.header().low()) image.names.push_back(Digest::read(in));
  image.gaps.resize(in.count());
  for (uint32_t last = 0; auto& [begin, end] : image.gaps) {
    const uint64_t skipped = in.varint();
    const uint64_t count = in.varint();
    if (skipped > length - last || count > length - last - skipped) malformed();
    begin = last + skipped;
    last = end = begin + count;
  }
  image.bytes = in.sized();
  return image;
}

template <typename Test>
std::optional<Header> LazyArrays::find_thunk(Value object, const Test& test) {
  constexpr size_t kProbes = 16;
  const Header header = object.is_immediate() ? Header{} : object.header();
  if (!kLazyArrays || header.kind() != Kind::Array || header.low() < kLeastLazyArrayLength)
    return std::nullopt;
  for (size_t probe = 0; probe <= kProbes; ++probe) {
    const Value element = follow(object.pointer(probe * (header.low() - 1) / kProbes));
    const Header code = element.is_evaluated() ? Header{} : element.header();
    if (code.kind() == Kind::Thunk && test(code)) return code;
  }
  return std::nullopt;
}

bool LazyArrays::is_lazy(Value object, PeerId reader) {
  return reader != kSelf && find_thunk(object, [&](Header header) {
           const Costs::Verdict& verdict = verdict_on(tables_, header);
           return !verdict.is_family_judged || verdict.is_repeatable();
         });
}

bool LazyArrays::is_unjudged(Value object) {
  return find_thunk(object, [&](Header header) { return !verdict_on(tables_, header).is_judged; })
      .has_value();
}

std::optional<LazyArrays::Image> LazyArrays::send(Entry entry, PeerId reader) {
  const Value array = tables_.directory.value(entry);
  const std::optional<Header> code =
      find_thunk(array, [&](Header header) { return verdict_on(tables_, header).is_repeatable(); });
  if (!code || reader == kSelf) return std::nullopt;

  Image image;
  scratch_.clear();
  ThunkWriter writer(tables_, scratch_);
  const std::span<Value> elements = array.pointers();
  for (uint32_t index = 0; index < elements.size(); ++index) {
    const Value element = follow(elements[index]);
    const bool is_written =
        element.is_evaluated() ? write_small_value(scratch_, element, kInlineWords) : writer.write(element);
    if (is_written && !element.is_evaluated()) ++tables_.counters.thunks_copied;
    if (is_written) continue;
    if (image.gaps.empty() || image.gaps.back().second != index) image.gaps.emplace_back(index, index);
    ++image.gaps.back().second;
  }
  if (tables_.links.peer(reader) == tables_.options.root &&
      !tables_.thunks.is_closed(writer.variables, reader))
    return std::nullopt;
  tables_.holds.add(reader, entry);
  image.names = tables_.findings.names_of(writer.variables);
  image.bytes = scratch_.view();
  image.variables = tables_.heap.allocate(Header::make(Kind::Array, writer.variables.size()));
  std::ranges::copy(writer.variables, image.variables.pointers().begin());
  return image;
}

void LazyArrays::receive(Value array, Address address, const Image& image, PeerId sender) {
  const Entry entry = tables_.directory.find(address);
  const bool is_new = entry != kNoEntry && tables_.directory.value(entry) == array;
  tables_.thunks.keep({array, address, sender}, is_new);
  if (!is_new) return;
  ByteReader in(image.bytes);
  ThunkReader reader(tables_, in, image.variables, sender);
  const std::span<Value> elements = array.pointers();
  size_t index = 0;
  const auto read_until = [&](size_t end) {
    for (; index < end; ++index) tables_.heap.write(elements[index], reader.read_element());
  };
  for (const auto& [begin, end] : image.gaps) {
    read_until(begin);
    index = end;
  }
  read_until(elements.size());
  for (size_t i = 0; i < image.names.size(); ++i)
    tables_.findings.name(image.variables.pointer(i), image.names[i]);
}

}  // namespace lazuli::graph
