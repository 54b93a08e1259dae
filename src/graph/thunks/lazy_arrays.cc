#include "graph/thunks/lazy_arrays.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>

#include "code/snapshot.h"
#include "graph/tables.h"
#include "graph/thunks/families.h"
#include "graph/thunks/small_value.h"

namespace lazuli::graph {
namespace {

constexpr size_t kWordBits = 64;
// A larger value goes in the packet, where it keeps its sharing.
constexpr int64_t kInlineWords = 16;
constexpr Duration kAwake = 50ms;
constexpr size_t kLimitPerBacklog = 256;

// An element is a small value, or one of the first two of these. A thunk's pointers follow, each a small
// value or one of the last two, and then its raw words, as differences from the last thunk's.
enum Form : uint8_t {
  kThunk = kFirstFreeForm,  // Of the last one's code.
  kNewCode,                 // varint
  kSame,                    // As in the last thunk.
  kVariable,                // varint: its place in Image::variables
};

using Words = std::array<uint64_t, 2 * kMaxFields>;

uint64_t bit_of(size_t index) { return uint64_t{1} << index % kWordBits; }

// Returns whether it was set.
bool clear_bit(std::vector<uint64_t>& bits, size_t index) {
  uint64_t& word = bits[index / kWordBits];
  return (std::exchange(word, word & ~bit_of(index)) & bit_of(index)) != 0;
}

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

  [[nodiscard]] Header code() const { return header_; }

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
  if (header.kind() != Kind::Array || header.low() < kLeastLazyArrayLength) return std::nullopt;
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
  const auto known = shared_.find(entry);
  if (known == shared_.end() || known->second.address != tables_.directory.address(entry))
    share(entry, kNoPeer, *code);
  tables_.holds.add(reader, entry);
  wake(reader);
  image.bytes = scratch_.view();
  image.variables = tables_.heap.allocate(Header::make(Kind::Array, writer.variables.size()));
  std::ranges::copy(writer.variables, image.variables.pointers().begin());
  return image;
}

void LazyArrays::receive(Value array, Address address, const Image& image, PeerId sender) {
  const bool is_new = array_at(address) == array;
  tables_.thunks.keep_grown({.value = array, .address = address, .holder = sender, .is_open = false}, is_new);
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
  if (reader.code().is_thunk()) share(tables_.directory.find(address), sender, reader.code());
}

void LazyArrays::share(Entry entry, PeerId holder, Header code) {
  const std::span<Value> elements = tables_.directory.value(entry).pointers();
  Bits open((elements.size() + kWordBits - 1) / kWordBits);
  for (size_t index = 0; index < elements.size(); ++index)
    open[index / kWordBits] |= elements[index].is_evaluated() ? 0 : bit_of(index);
  make_pending(entry, shared_[entry] = {tables_.directory.address(entry), holder,
                                        tables_.code.of(code).number, open, open});
}

void LazyArrays::make_pending(Entry entry, Shared& shared) {
  if (!std::exchange(shared.is_pending, true)) pending_.push_back(entry);
}

std::optional<Value> LazyArrays::array_at(Address address) const {
  const Entry entry = tables_.directory.find(address);
  const Value value = entry == kNoEntry ? Value{} : tables_.directory.value(entry);
  return !value.is_immediate() && value.kind() == Kind::Array ? std::optional(value) : std::nullopt;
}

void LazyArrays::News::add(size_t index, std::string_view value) {
  out.signed_varint(static_cast<int64_t>(index - std::exchange(last, index)));
  out.raw(value);
}

void LazyArrays::on_elements(ByteReader& in, PeerId from) {
  const Address address = tables_.links.read_address(in, from);
  ByteReader values(in.sized());
  const auto shared = shared_.find(tables_.directory.find(address));
  const std::optional<Value> array = array_at(address);
  if (shared == shared_.end() || shared->second.address != address || !array) return;
  News news;
  for (uint64_t index = 0; !values.done();) {
    index += values.signed_varint();
    const std::string_view rest = values.rest();
    const Value value = read_small_value(values, tables_.heap);
    if (index >= array->header().low()) malformed();
    if (!clear_bit(shared->second.open, index)) continue;
    tables_.thunks.give(follow(array->pointer(index)), value);
    news.add(index, rest.substr(0, rest.size() - values.rest().size()));
  }
  wake(from);
  flood(shared->second, std::move(news), from);
}

bool LazyArrays::look_at(Shared& shared, Value array, size_t index) {
  const Value value = follow(array.pointer(index));
  if (!value.is_evaluated()) return false;
  scratch_.clear();
  if (clear_bit(shared.open, index) &&
      write_small_value(scratch_, value, tables_.costs.verdict(shared.code).most_words()))
    shared.news.add(index, scratch_.view());
  return true;
}

void LazyArrays::on_update(Value thunk, const Updates::Stretch& stretch) {
  const auto found = shared_.find(stretch.list);
  const std::optional<Value> array = found == shared_.end() ? std::nullopt : array_at(found->second.address);
  if (!array || stretch.end > array->header().low()) return;
  for (size_t index = stretch.begin; index < stretch.end; ++index) {
    if (array->pointer(index) != thunk) continue;
    Shared& shared = found->second;
    make_pending(found->first, shared);
    if (look_at(shared, *array, index)) continue;
    shared.unexpected.resize(shared.open.size());
    shared.unexpected[index / kWordBits] |= bit_of(index);
  }
}

void LazyArrays::expect_open(Entry entry, Shared& shared, Value array) {
  bool has_any = false;
  for (size_t word = 0; word < shared.unexpected.size(); ++word) {
    for (uint64_t bits = std::exchange(shared.unexpected[word], 0) & shared.open[word]; bits != 0;
         bits &= bits - 1) {
      const size_t index = word * kWordBits + std::countr_zero(bits);
      if (look_at(shared, array, index)) continue;
      // No evaluator updates what is lent.
      const Placeholder* record = tables_.placeholders.of(follow(array.pointer(index)));
      if (tables_.heap.is_young(array.pointer(index)) ||
          (record != nullptr && record->role == Placeholder::Role::Spark)) {
        shared.unexpected[word] |= bit_of(index);
        has_any = true;
      } else {
        tables_.updates.expect(array.pointer(index), entry, index);
      }
    }
  }
  if (!has_any) shared.unexpected = {};
}

void LazyArrays::flood(const Shared& shared, News news, PeerId except) {
  if (news.out.size() == 0) return;
  const Batch batch{shared.address, std::make_shared<std::string>(news.out.take())};
  if (shared.holder != kNoPeer && shared.holder != except) send_batch(shared.holder, batch);
  const Entry entry = tables_.directory.find(shared.address);
  const Time now = tables_.host.now();
  tables_.directory.for_each_holder(entry, [&](PeerId peer) {
    if (peer == shared.holder || peer == except || peer == kSelf || !tables_.directory.is_reader(entry, peer))
      return;
    Reader& reader = readers_[peer];
    if (now < reader.awake_until) return send_batch(peer, batch);
    reader.backlog_bytes += sizeof batch + batch.values->size();
    if (reader.backlog_bytes < tables_.heap.limit_bytes() / kLimitPerBacklog) reader.backlog.push_back(batch);
  });
}

void LazyArrays::wake(PeerId peer) {
  if (shared_.empty() && readers_.empty()) return;
  const Reader before = std::exchange(readers_[peer], {.awake_until = tables_.host.now() + kAwake});
  for (const Batch& batch : before.backlog) send_batch(peer, batch);
}

void LazyArrays::send_batch(PeerId to, const Batch& batch) {
  Links& links = tables_.links;
  if (links.is_suspected(to)) return;
  ByteWriter head;
  links.write_address(head, batch.address, to);
  head.varint(batch.values->size());
  if (batch.values->size() >= kLargePacketBytes)
    return links.send_bulk(to, Item::Elements, head.view(), *batch.values);
  ByteWriter& out = tables_.thunks.start_news(to, Item::Elements);
  out.raw(head.view());
  out.raw(*batch.values);
}

void LazyArrays::pass_on_values() {
  for (const Entry entry : std::exchange(pending_, {})) {
    const auto found = shared_.find(entry);
    if (found == shared_.end()) continue;
    Shared& shared = found->second;
    const std::optional<Value> array = array_at(shared.address);
    if (array) {
      expect_open(entry, shared, *array);
      flood(shared, std::exchange(shared.news, {}), kNoPeer);
    }
    shared.is_pending = false;
    if (!array) {
      shared_.erase(found);
    } else if (!shared.unexpected.empty()) {
      make_pending(entry, shared);
    }
  }
}

size_t LazyArrays::bytes() const {
  size_t backlog_bytes = 0;
  // The readers share their batches.
  for (const auto& [peer, reader] : readers_) backlog_bytes = std::max(backlog_bytes, reader.backlog_bytes);
  return shared_.size() * sizeof(Shared) +
         std::min(backlog_bytes, tables_.heap.limit_bytes() / kLimitPerBacklog);
}

void LazyArrays::on_major_collection() {
  absl::erase_if(shared_, [](const auto& each) {
    return each.second.news.out.size() == 0 &&
           std::ranges::count(each.second.open, 0) == std::ssize(each.second.open);
  });
  for (auto& [entry, shared] : shared_) {
    shared.unexpected = shared.open;
    make_pending(entry, shared);
  }
}

}  // namespace lazuli::graph
