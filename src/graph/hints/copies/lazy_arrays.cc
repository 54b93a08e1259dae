#include "graph/hints/copies/lazy_arrays.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "code/snapshot.h"
#include "graph/codec/packet.h"
#include "graph/hints/entries/entry_values.h"
#include "graph/names/tables.h"
#include "policy/copying.h"

namespace lazuli::graph {
namespace {

// A larger value goes in the packet, where it keeps its sharing.
constexpr int64_t kInlineWords = 16;

// An element is a small value, or one of the first three of these. A thunk's pointers follow, each a small
// value or one of the last two, and then its raw words, as differences from the last thunk's.
enum Form : uint8_t {
  kThunk = kFirstFreeForm,  // Of the last one's code.
  kNewCode,                 // varint
  kRun,                     // varint: so many thunks; then what each adds to each field of the last.
  kSame,                    // As in the last thunk.
  kVariable,                // varint: its place in Image::variables
};

using Words = std::array<uint64_t, 2 * kMaxFields>;

// The last thunk's fields, and how its numbers differed from those of the one before.
struct Progression {
  Header header;
  Words last{};
  Words steps{};

  [[nodiscard]] size_t count() const { return header.pointers() + header.raws(); }
  void restart(Header code) {
    header = code;
    std::fill_n(last.begin(), count(), 0);
  }
  [[nodiscard]] bool can_count(size_t field, uint64_t next) const {
    const auto is_number = [](uint64_t bits) { return static_cast<uint8_t>(bits) == Value::kSmallWordByte; };
    return field >= header.pointers() || (is_number(next) && is_number(last[field]));
  }
  void set(size_t field, uint64_t word) {
    steps[field] = can_count(field, word) ? word - last[field] : 0;
    last[field] = word;
  }
  [[nodiscard]] bool goes_on_with(const Words& words) const {
    for (size_t i = 0; i < count(); ++i) {
      if (words[i] != last[i] + steps[i]) return false;
    }
    return true;
  }
  void advance() {
    for (size_t i = 0; i < count(); ++i) last[i] += steps[i];
  }
};

const Costs::Verdict& verdict_on(Tables& tables, Costs& costs, Header code) {
  return costs.verdict(tables.code.of(code).number);
}

[[noreturn]] void malformed() { throw Error("malformed graph message: a bad lazy array"); }

// Writes elements, each thunk by how it differs from the one before.
class ElementWriter {
 public:
  ElementWriter(Tables& tables, Costs& costs, Findings& findings, ByteWriter& out)
      : tables_(tables), costs_(costs), findings_(findings), out_(out) {}

  // Returns false if it is neither a small value nor a thunk that may be copied.
  bool write(Value element) {
    if (element.is_evaluated()) {
      end_run();
      return write_small_value(out_, element, kInlineWords);
    }
    const Header header = element.header();
    const bool is_new_code = header != thunks_.header;
    if (is_new_code && (header.kind() != Kind::Thunk || !verdict_on(tables_, costs_, header).is_repeatable()))
      return false;
    if (!copy_fields(element, header, words_.data())) return false;
    // Variables are told apart by their objects, and one failure may stand for many values.
    for (uint64_t& word : std::span(words_).first(header.pointers())) {
      word = follow(Value{word}).bits;
      if (machine::is_failure(Value{word})) return false;
    }
    ++tables_.counters.thunks_copied;
    if (!is_new_code && thunks_.goes_on_with(words_)) {
      thunks_.advance();
      if (++run_ == LazyArrays::kMostElementsPerByte) end_run();
      return true;
    }

    end_run();
    out_.byte(is_new_code ? kNewCode : kThunk);
    if (is_new_code) {
      out_.varint(tables_.code.of(header).number);
      findings_.note_shared(tables_.code.of(header).number);
      thunks_.restart(header);
    }
    for (size_t i = 0; i < thunks_.count(); ++i) {
      if (i >= header.pointers()) {
        out_.signed_varint(static_cast<int64_t>(words_[i] - thunks_.last[i]));
      } else {
        words_[i] == thunks_.last[i] ? out_.byte(kSame) : write_variable(Value{words_[i]});
      }
      thunks_.set(i, words_[i]);
    }
    return true;
  }

  void end_run() {
    if (run_ == 0) return;
    out_.byte(kRun);
    out_.varint(std::exchange(run_, 0));
    for (size_t i = 0; i < thunks_.count(); ++i) out_.signed_varint(static_cast<int64_t>(thunks_.steps[i]));
  }

  std::vector<Value> variables;

 private:
  void write_variable(Value value) {
    if (write_small_value(out_, value, kInlineWords)) return;
    const auto [found, is_new] = places_.try_emplace(value.bits, variables.size());
    if (is_new) variables.push_back(value);
    out_.byte(kVariable);
    out_.varint(found->second);
  }

  Tables& tables_;
  Costs& costs_;
  Findings& findings_;
  ByteWriter& out_;
  Words words_{};
  Progression thunks_;
  uint64_t run_ = 0;
  absl::flat_hash_map<uint64_t, size_t> places_;
};

class ElementReader {
 public:
  ElementReader(Tables& tables, Costs& costs, Sampler& sampler, Findings& findings, ByteReader& in,
                Value variables)
      : tables_(tables),
        costs_(costs),
        sampler_(sampler),
        findings_(findings),
        in_(in),
        variables_(variables) {}

  Value read() {
    if (run_ > 0) {
      --run_;
      thunks_.advance();
      return make_thunk();
    }
    if (ByteReader(in_).byte() < kFirstFreeForm) return read_small_value(in_, tables_.heap);
    const uint8_t form = in_.byte();
    if (form == kNewCode) read_code();
    if (form > kRun || thunks_.header.kind() != Kind::Thunk) malformed();
    if (form == kRun) {
      read_run();
      return read();
    }
    for (size_t i = 0; i < thunks_.count(); ++i) {
      const uint64_t last = thunks_.last[i];
      thunks_.last[i] = i < thunks_.header.pointers() ? read_variable(last) : last + in_.signed_varint();
    }
    return make_thunk();
  }

 private:
  Value make_thunk() {
    const Value thunk = tables_.heap.allocate_small(thunks_.header, true);
    const size_t pointers = thunks_.header.pointers();
    for (size_t i = 0; i < pointers; ++i) tables_.heap.write(thunk.pointer(i), Value{thunks_.last[i]});
    for (size_t i = pointers; i < thunks_.count(); ++i) thunk.object()[1 + i] = thunks_.last[i];
    return thunk;
  }

  // It cannot tell the steps from the thunks before: what is a number here may be a link to one at the
  // writer.
  void read_run() {
    run_ = in_.varint();
    if (run_ == 0) malformed();
    for (size_t i = 0; i < thunks_.count(); ++i) {
      const uint64_t step = thunks_.steps[i] = in_.signed_varint();
      if (step != 0 && !thunks_.can_count(i, thunks_.last[i] + step)) malformed();
    }
  }

  void read_code() {
    const CodeTable::Code& code = tables_.code.at(in_.varint());
    thunks_.restart(code.header);
    if (costs_.vouch(code.number)) sampler_.renew_credit();
    findings_.note_shared(code.number);
  }

  uint64_t read_variable(uint64_t last) {
    if (ByteReader(in_).byte() < kFirstFreeForm) return read_small_value(in_, tables_.heap).bits;
    const uint8_t form = in_.byte();
    if (form == kSame && last != 0) return last;
    const uint64_t place = in_.varint();
    if (form != kVariable || place >= variables_.header().low()) malformed();
    return variables_.pointer(place).bits;
  }

  Tables& tables_;
  Costs& costs_;
  Sampler& sampler_;
  Findings& findings_;
  ByteReader& in_;
  Value variables_;
  Progression thunks_;
  uint64_t run_ = 0;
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
bool LazyArrays::has_thunk(Value object, const Test& test) {
  constexpr size_t kProbes = 16;
  const Header header = object.is_immediate() ? Header{} : object.header();
  if (!policy::kLazyArrays || header.kind() != Kind::Array || header.low() < kLeastLazyArrayLength)
    return false;
  for (size_t probe = 0; probe <= kProbes; ++probe) {
    const Value element = follow(object.pointer(probe * (header.low() - 1) / kProbes));
    const Header code = element.is_evaluated() ? Header{} : element.header();
    if (code.kind() == Kind::Thunk && test(code)) return true;
  }
  return false;
}

bool LazyArrays::is_lazy(Value object, PeerId reader) {
  return reader != kSelf && has_thunk(object, [&](Header header) {
           const Costs::Verdict& verdict = verdict_on(tables_, costs_, header);
           return !verdict.is_family_judged || verdict.is_repeatable();
         });
}

bool LazyArrays::is_unjudged(Value object) {
  return has_thunk(object, [&](Header header) { return !verdict_on(tables_, costs_, header).is_judged; });
}

bool LazyArrays::is_ready(Value object) {
  return has_thunk(object,
                   [&](Header header) { return verdict_on(tables_, costs_, header).is_repeatable(); });
}

std::optional<LazyArrays::Image> LazyArrays::send(Entry entry, PeerId reader) {
  const Value array = tables_.directory.value(entry);
  if (!is_ready(array) || reader == kSelf) return std::nullopt;

  Image image;
  scratch_.clear();
  ElementWriter writer(tables_, costs_, findings_, scratch_);
  const std::span<Value> elements = array.pointers();
  for (uint32_t index = 0; index < elements.size(); ++index) {
    if (writer.write(follow(elements[index]))) continue;
    if (image.gaps.empty() || image.gaps.back().second != index) image.gaps.emplace_back(index, index);
    ++image.gaps.back().second;
  }
  writer.end_run();
  if (tables_.links.peer(reader) == tables_.options.root && !thunks_.is_closed(writer.variables, reader))
    return std::nullopt;
  tables_.holds.add(reader, entry);
  image.names = findings_.names_of(writer.variables);
  image.bytes = scratch_.view();
  image.variables = tables_.heap.allocate(Header::make(Kind::Array, writer.variables.size()));
  std::ranges::copy(writer.variables, image.variables.pointers().begin());
  return image;
}

void LazyArrays::receive(Value array, Address address, Entry entry, const Image& image, PeerId sender) {
  const bool is_new = tables_.directory.value(entry) == array;
  thunks_.keep({array, address, sender}, is_new);
  if (!is_new) return;
  ByteReader in(image.bytes);
  ElementReader reader(tables_, costs_, sampler_, findings_, in, image.variables);
  const std::span<Value> elements = array.pointers();
  size_t index = 0;
  const auto read_until = [&](size_t end) {
    for (; index < end; ++index) tables_.heap.write(elements[index], reader.read());
  };
  for (const auto& [begin, end] : image.gaps) {
    read_until(begin);
    index = end;
  }
  read_until(elements.size());
  for (size_t i = 0; i < image.names.size(); ++i)
    findings_.name_variable(image.variables.pointer(i), image.names[i]);
}

}  // namespace lazuli::graph
