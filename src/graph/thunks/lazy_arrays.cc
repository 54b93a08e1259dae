#include "graph/thunks/lazy_arrays.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "graph/tables.h"
#include "graph/thunks/small_value.h"

namespace lazuli::graph {
namespace {

constexpr size_t kWordBits = 64;

// An element is a small value, or one of the first two of these. A thunk's pointers follow, each a small
// value or one of the last two, and then its raw words, as differences from the last thunk's.
enum Form : uint8_t {
  kThunk = kFirstFreeForm,  // Of the last one's code.
  kNewCode,                 // varint
  kSame,                    // As in the last thunk.
  kVariable,                // varint: its place in Image::variables
};

using Words = std::array<uint64_t, 2 * kMaxFields>;

[[noreturn]] void malformed() { throw Error("malformed graph message: a bad lazy array"); }

// Writes thunks, each by how it differs from the one before.
class ThunkWriter {
 public:
  ThunkWriter(Tables& tables, ByteWriter& out, PeerId reader) : tables_(tables), out_(out), reader_(reader) {}

  // Returns false if it is no thunk that may be copied.
  bool write(Value thunk) {
    const Header header = thunk.header();
    if (header != header_ && !tables_.thunks.suits(thunk, header, reader_)) return false;
    const size_t count = header.pointers() + header.raws();
    std::copy_n(thunk.object() + 1, count, words_.begin());
    std::atomic_thread_fence(std::memory_order_acquire);
    if (thunk.header() != header) return false;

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
    if (write_small_value(out_, value)) return;
    const auto [found, is_new] = places_.try_emplace(value.bits, variables.size());
    if (is_new) variables.push_back(value);
    out_.byte(kVariable);
    out_.varint(found->second);
  }

  Tables& tables_;
  ByteWriter& out_;
  PeerId reader_;
  Header header_;
  Words words_{};
  Words last_{};
  absl::flat_hash_map<uint64_t, size_t> places_;
};

class ThunkReader {
 public:
  ThunkReader(Tables& tables, ByteReader& in, Value variables)
      : tables_(tables), in_(in), variables_(variables) {}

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
    tables_.thunks.vouch(code.number);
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
bool LazyArrays::has_thunk(Value object, const Test& test) {
  constexpr size_t kProbes = 16;
  const Header header = object.is_immediate() ? Header{} : object.header();
  if (header.kind() != Kind::Array || header.low() < kLeastLazyArrayLength) return false;
  for (size_t probe = 0; probe <= kProbes; ++probe) {
    const Value element = follow(object.pointer(probe * (header.low() - 1) / kProbes));
    const Header code = element.is_evaluated() ? Header{} : element.header();
    if (code.kind() == Kind::Thunk && test(element, code)) return true;
  }
  return false;
}

bool LazyArrays::is_lazy(Value object, PeerId reader) {
  return has_thunk(object, [&](Value thunk, Header header) {
    return !tables_.costs.verdict(tables_.code.of(header).number).is_family_judged ||
           tables_.thunks.suits(thunk, header, reader);
  });
}

std::optional<LazyArrays::Image> LazyArrays::send(Entry entry, PeerId reader) {
  const Value array = tables_.directory.value(entry);
  if (!has_thunk(array,
                 [&](Value thunk, Header header) { return tables_.thunks.suits(thunk, header, reader); }) ||
      tables_.links.peer(reader) == tables_.options.root)
    return std::nullopt;
  share(array, tables_.directory.address(entry), kNoPeer);
  tables_.holds.add(reader, entry);

  Image image;
  scratch_.clear();
  ThunkWriter writer(tables_, scratch_, reader);
  const std::span<Value> elements = array.pointers();
  for (uint32_t index = 0; index < elements.size(); ++index) {
    const Value element = follow(elements[index]);
    const bool is_written =
        element.is_evaluated() ? write_small_value(scratch_, element) : writer.write(element);
    if (is_written && !element.is_evaluated()) ++tables_.counters.thunks_copied;
    if (is_written) continue;
    if (image.gaps.empty() || image.gaps.back().second != index) image.gaps.emplace_back(index, index);
    ++image.gaps.back().second;
  }
  image.bytes = scratch_.view();
  image.variables = tables_.heap.allocate(Header::make(Kind::Array, writer.variables.size()));
  std::ranges::copy(writer.variables, image.variables.pointers().begin());
  return image;
}

void LazyArrays::receive(Value array, Address address, const Image& image, PeerId sender) {
  const bool is_new = array_at(address) == array;
  tables_.thunks.keep_grown({array, address, sender}, is_new);
  if (!is_new) return;
  ByteReader in(image.bytes);
  ThunkReader reader(tables_, in, image.variables);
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
  std::erase_if(shared_, [&](const Shared& shared) { return shared.address == address; });
  share(array, address, sender);
}

void LazyArrays::share(Value array, Address address, PeerId holder) {
  if (std::ranges::find(shared_, address, &Shared::address) != shared_.end()) return;
  const std::span<Value> elements = array.pointers();
  Shared& shared = shared_.emplace_back(address, holder);
  shared.open.resize((elements.size() + kWordBits - 1) / kWordBits);
  for (size_t index = 0; index < elements.size(); ++index) {
    if (follow(elements[index]).is_evaluated()) continue;
    shared.open[index / kWordBits] |= uint64_t{1} << index % kWordBits;
    ++shared.open_count;
  }
}

std::optional<Value> LazyArrays::array_at(Address address) const {
  const Entry entry = tables_.directory.find(address);
  const Value value = entry == kNoEntry ? Value{} : tables_.directory.value(entry);
  return !value.is_immediate() && value.kind() == Kind::Array ? std::optional(value) : std::nullopt;
}

bool LazyArrays::Shared::close(size_t index) {
  uint64_t& word = open[index / kWordBits];
  const uint64_t bit = uint64_t{1} << index % kWordBits;
  if ((word & bit) == 0) return false;
  word &= ~bit;
  --open_count;
  return true;
}

void LazyArrays::News::add(size_t index, std::string_view value) {
  out.varint(index - std::exchange(last, index));
  out.raw(value);
}

void LazyArrays::on_elements(ByteReader& in, PeerId from) {
  const Address address = tables_.links.read_address(in, from);
  ByteReader values(in.sized());
  const auto shared = std::ranges::find(shared_, address, &Shared::address);
  const std::optional<Value> array = array_at(address);
  if (shared == shared_.end() || !array) return;
  News news;
  for (uint64_t index = 0; !values.done();) {
    index += values.varint();
    const std::string_view rest = values.rest();
    const Value value = read_small_value(values, tables_.heap);
    if (index >= array->header().low()) malformed();
    if (!shared->close(index)) continue;
    tables_.thunks.give(follow(array->pointer(index)), value);
    news.add(index, rest.substr(0, rest.size() - values.rest().size()));
  }
  flood(*shared, news, from);
}

bool LazyArrays::scan(Shared& shared, Value array) {
  News news;
  for (size_t word = 0; word < shared.open.size(); ++word) {
    for (uint64_t bits = shared.open[word]; bits != 0; bits &= bits - 1) {
      const size_t index = word * kWordBits + std::countr_zero(bits);
      const Value value = follow(array.pointer(index));
      if (!value.is_evaluated()) continue;
      shared.close(index);
      scratch_.clear();
      if (write_small_value(scratch_, value)) news.add(index, scratch_.view());
    }
  }
  flood(shared, news, kNoPeer);
  return news.out.size() > 0;
}

void LazyArrays::flood(const Shared& shared, const News& news, PeerId except) {
  if (news.out.size() == 0) return;
  Links& links = tables_.links;
  const auto send_to = [&](PeerId peer) {
    if (peer == except || peer == kSelf || links.is_suspected(peer)) return;
    ByteWriter head;
    links.write_address(head, shared.address, peer);
    head.varint(news.out.size());
    if (news.out.size() >= kLargePacketBytes)
      return links.send_bulk(peer, Item::Elements, head.view(), news.out.view());
    ByteWriter& out = links.add(peer, Item::Elements);
    out.raw(head.view());
    out.raw(news.out.view());
    links.flush(peer);
  };
  if (shared.holder != kNoPeer) send_to(shared.holder);
  const Entry entry = tables_.directory.find(shared.address);
  tables_.directory.for_each_holder(entry, [&](PeerId peer) {
    if (peer != shared.holder && tables_.directory.is_reader(entry, peer)) send_to(peer);
  });
}

Time LazyArrays::step(Time now) {
  const uint64_t runs = tables_.machine.runs();
  Time next = kNever;
  std::erase_if(shared_, [&](Shared& shared) {
    const std::optional<Value> array = array_at(shared.address);
    if (!array || shared.open_count == 0) return true;
    const Time due = shared.pace.due(runs);
    if (due <= now)
      shared.pace.on_scan(now, runs, shared.open_count + shared.open.size(), scan(shared, *array));
    if (due != kNever) next = std::min(next, shared.pace.due(runs + 1));
    return false;
  });
  return next;
}

}  // namespace lazuli::graph
