#include "snapshot/heap_writer.h"

#include <algorithm>
#include <bit>

#include "snapshot/heap_format.h"

namespace lazuli::snapshot {
namespace {

constexpr size_t kBufferWords = size_t{16} << 10;

std::string_view bytes_of(std::span<const uint64_t> words) {
  return {reinterpret_cast<const char*>(words.data()), words.size_bytes()};
}

template <size_t kGranuleWords>
size_t index_of(const uint64_t* object) {
  return reinterpret_cast<uintptr_t>(object) / sizeof(uint64_t) % kGranuleWords;
}

}  // namespace

HeapWriter::HeapWriter(machine::Machine& machine, Replace replace)
    : machine_(machine), replace_(std::move(replace)), cells_(machine.cells().save()) {}

uint64_t HeapWriter::keep(Value value) {
  push(value);
  values_.emplace_back(value, true);
  return values_.size() - 1;
}

uint64_t HeapWriter::mention(Value value) {
  values_.emplace_back(value, false);
  return values_.size() - 1;
}

void HeapWriter::keep_task(machine::TaskId id) {
  if (has_task(id)) return;
  machine::SavedTask& task = tasks_[id] = machine_.save(id);
  task.for_each_value([&](uint64_t bits) { push(Value{bits}); });
}

// Skips links. The blackhole of a task that has failed is that failure.
Value HeapWriter::settle(Value value) const {
  while (!value.is_evaluated()) {
    const Header header = value.header();
    if (header.is_link()) {
      value = value.pointer(0);
    } else if (header.is_blackhole() && machine_.task(header.task()).state == machine::Task::State::Failed) {
      value = machine_.task(header.task()).value;
    } else if (header.kind() == Kind::Remote) {
      const auto [found, is_new] = replaced_.try_emplace(value.bits);
      if (is_new) found->second = replace_(value);
      if (std::exchange(value, found->second) == found->second) break;
    } else {
      break;
    }
  }
  return value;
}

void HeapWriter::push(Value value) {
  if (is_written_as_it_is(value)) return;
  __builtin_prefetch(value.object());
  pending_.push_back(value);
}

void HeapWriter::trace() {
  do {
    while (!pending_.empty()) {
      const Value value = pending_.back();
      pending_.pop_back();
      visit(settle(value));
    }
  } while (keep_used_cells());
}

void HeapWriter::visit(Value value) {
  if (is_written_as_it_is(value)) return;
  const Header header = value.header();
  if (header.kind() == Kind::Remote) {
    if (remote_numbers_.try_emplace(value.bits, remotes_.size()).second) remotes_.push_back(value);
    return;
  }
  if (!mark(value.object(), header.words())) return;
  if (header.is_blackhole()) return keep_task(header.task());
  for (size_t index = header.pointer_count(); index-- > 0;) push(value.pointer(index));
}

HeapWriter::Slab& HeapWriter::add_slab(const uint64_t* start) {
  return slabs_.emplace_back(Slab{.start = start, .number = slabs_.size()});
}

bool HeapWriter::mark(const uint64_t* object, size_t words) {
  if (words >= kLargeWords) {
    Slab*& slab = large_[object];
    if (slab != nullptr) return false;
    slab = &add_slab(object);
    slab->is_large = true;
    slab->words = words;
    return true;
  }
  size_t at = index_of<kGranuleWords>(object);
  Slab*& slab = granules_[object - at];
  if (slab == nullptr) slab = &add_slab(object - at);
  if ((slab->marks[at / 64] >> at % 64 & 1) != 0) return false;
  slab->words += words;
  for (const size_t end = std::min(at + words, kGranuleWords); at < end; at = (at | 63) + 1)
    slab->marks[at / 64] |= UINT64_MAX >> (64 - std::min<size_t>(end - at, 64)) << at % 64;
  return true;
}

// A key may be anywhere, so its Cell is kept while the `runST` may go on. See Note [Cells].
bool HeapWriter::keep_used_cells() {
  return std::erase_if(cells_.entries, [&](const machine::Cells::Entry& entry) {
           if (!has(entry.region)) return false;
           push(entry.cell);
           used_cells_.push_back(entry);
           return true;
         }) > 0;
}

bool HeapWriter::has(Value value) const { return find(value).has_value(); }

uint64_t HeapWriter::encode(Value value) const {
  if (is_written_as_it_is(value)) return value.bits;
  const std::optional<uint64_t> bits = find(value);
  if (!bits) throw Error("the heap has changed while it was being written");
  return *bits;
}

std::optional<uint64_t> HeapWriter::find(Value value) const {
  value = settle(value);
  if (is_written_as_it_is(value)) return value.bits;
  const size_t at = index_of<kGranuleWords>(value.object());
  if (const auto found = granules_.find(value.object() - at); found != granules_.end()) {
    const Slab& slab = *found->second;
    if (const uint64_t marks = slab.marks[at / 64] << (63 - at % 64); marks >> 63 != 0) {
      const uint64_t words_before = slab.marks_before[at / 64] + std::popcount(marks) - 1;
      return (slab.number + 1) << 32 | words_before * sizeof(uint64_t) | value.tag();
    }
  }
  if (const auto found = large_.find(value.object()); found != large_.end())
    return (found->second->number + 1) << 32 | value.tag();
  const auto found = remote_numbers_.find(value.bits);
  if (found == remote_numbers_.end()) return std::nullopt;
  return kRemoteSlab << 32 | found->second * sizeof(uint64_t);
}

size_t HeapWriter::write(Output& out) {
  if (remotes_.size() * sizeof(uint64_t) > UINT32_MAX) throw Error("it has too many placeholders");
  ByteWriter index;
  size_t words = 0;
  index.varint(slabs_.size());
  for (Slab& slab : slabs_) {
    for (size_t i = 1; i < slab.marks.size(); ++i)
      slab.marks_before[i] = slab.marks_before[i - 1] + std::popcount(slab.marks[i - 1]);
    index.varint(slab.words);
    words += slab.words;
  }
  for (const auto& [id, task] : tasks_) words += task.stack.size();
  index.varint(remotes_.size());
  write_tasks(index);
  index.varint(cells_.last_let_go);
  index.varint(used_cells_.size());
  for (const machine::Cells::Entry& entry : used_cells_) {
    index.varint(entry.key);
    index.word(encode(entry.cell));
    index.word(encode(entry.region));
  }
  index.varint(values_.size());
  for (const auto& [value, is_kept] : values_)
    index.word(is_kept ? encode(value) : find(value).value_or(Value{}.bits));
  out.write_sized(index.view());

  for (const Slab& slab : slabs_) write_slab(slab, out);
  flush(out);
  return words * sizeof(uint64_t);
}

void HeapWriter::write_tasks(ByteWriter& out) {
  out.varint(tasks_.size());
  for (auto& [id, task] : tasks_) {
    task.for_each_value([&](uint64_t& bits) { bits = encode(Value{bits}); });
    out.varint(id);
    out.byte(static_cast<uint8_t>(task.state));
    out.word(task.value.bits);
    out.byte(static_cast<uint8_t>(task.allocation.primitive));
    out.varint(task.allocation.word);
    out.byte(task.allocation.is_long ? 1 : 0);
    out.sized(bytes_of(task.stack));
  }
}

void HeapWriter::write_slab(const Slab& slab, Output& out) {
  if (slab.is_large) return write_object(slab.start, out);
  for (size_t at = 0; at < kGranuleWords;) {
    const uint64_t marks = slab.marks[at / 64] >> at % 64;
    if (marks == 0) {
      at = (at | 63) + 1;
      continue;
    }
    at += std::countr_zero(marks);
    write_object(slab.start + at, out);
    at += Header{slab.start[at]}.words();
  }
}

void HeapWriter::write_object(const uint64_t* object, Output& out) {
  const Header header = Header{*object}.unmarked();
  if (header.is_blackhole()) {
    // Whoever was watching it will enter it again.
    put(Header::make(Kind::Blackhole, header.low()).bits | uint64_t{header.task()} << 32, out);
    return put(Value{}.bits, out);
  }
  put(header.bits, out);
  const size_t pointers = header.pointer_count();
  for (size_t i = 1; i <= pointers; ++i) put(encode(Value{object[i]}), out);
  const std::span raws(object + 1 + pointers, header.words() - 1 - pointers);
  if (raws.size() < kLargeWords) {
    for (const uint64_t word : raws) put(word, out);
    return;
  }
  flush(out);
  out.write(bytes_of(raws));
}

void HeapWriter::put(uint64_t word, Output& out) {
  buffer_.push_back(word);
  if (buffer_.size() == kBufferWords) flush(out);
}

void HeapWriter::flush(Output& out) {
  out.write(bytes_of(buffer_));
  buffer_.clear();
}

}  // namespace lazuli::snapshot
