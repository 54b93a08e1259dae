#include "snapshot/heap_writer.h"

#include <algorithm>

#include "machine/spill/bales.h"
#include "snapshot/heap_format.h"
#include "snapshot/marking.h"

namespace lazuli::snapshot {
namespace {

std::string_view bytes_of(std::span<const uint64_t> words) {
  return {reinterpret_cast<const char*>(words.data()), words.size_bytes()};
}

}  // namespace

HeapWriter::HeapWriter(machine::Machine& machine, Replace replace, size_t threads)
    : machine_(machine), replace_(std::move(replace)), threads_(threads), cells_(machine.cells().save()) {}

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

// Skips links. The blackhole of a task that has failed is that failure. Any thread may call it.
Value HeapWriter::settle(Value value) const {
  while (!value.is_evaluated()) {
    const Header header = value.header();
    if (header.is_link()) {
      value = value.pointer(0);
    } else if (header.is_blackhole() && machine_.task(header.task()).state == machine::Task::State::Failed) {
      value = machine_.task(header.task()).value;
    } else if (header.kind() == Kind::Remote) {
      const auto found = replaced_.find(value.bits);
      if (found == replaced_.end() || std::exchange(value, found->second) == found->second) break;
    } else {
      break;
    }
  }
  return value;
}

void HeapWriter::push(Value value) {
  if (!is_written_as_it_is(value)) pending_.push_back(value);
}

void HeapWriter::trace() {
  do {
    while (!pending_.empty()) {
      for (const Value left : mark_from(std::exchange(pending_, {}), slabs_, threads_)) visit(left);
    }
  } while (keep_used_cells());
}

void HeapWriter::visit(Value value) {
  if (value.kind() == Kind::Remote && !machine::is_spilled(value) && !replaced_.contains(value.bits))
    replaced_.emplace(value.bits, replace_(value));
  if (const Value settled = settle(value); settled != value) return push(settled);
  const Header header = value.header();
  if (header.is_blackhole()) {
    slabs_.cover(value.object()).mark(value.object(), header.words());
    keep_task(header.task());
  } else if (machine::is_spilled(header)) {
    Slab& slab = slabs_.cover(value.object());
    if (slab.has(value.object())) return;
    slab.mark(value.object(), header.words());
    machine::is_receipt(value) ? lots_.push_back(value.raw(0)) : push(value.pointer(0));
  } else if (remote_numbers_.try_emplace(value.bits, remotes_.size()).second) {
    remotes_.push_back(value);
  }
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
  if (!value.is_evaluated()) value = settle(value);
  if (is_written_as_it_is(value)) return value.bits;
  if (const Slab* slab = slabs_.find(value.object()); slab != nullptr && slab->has(value.object()))
    return (slab->number() + 1) << 32 | slab->words_before(value.object()) * sizeof(uint64_t) | value.tag();
  const auto found = remote_numbers_.find(value.bits);
  if (found == remote_numbers_.end()) return std::nullopt;
  return kRemoteSlab << 32 | found->second * sizeof(uint64_t);
}

size_t HeapWriter::write(Output& out) {
  if (remotes_.size() * sizeof(uint64_t) > UINT32_MAX) throw Error("it has too many placeholders");
  ByteWriter index;
  size_t words = 0;
  index.varint(slabs_.all().size());
  for (Slab& slab : slabs_.all()) {
    slab.count();
    index.varint(slab.words() - slab.large().size());
    index.varint(slab.large().size());
    words += slab.words();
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

  const std::vector<Batch> batches = plan_batches();
  out.write_frames(batches.size(), threads_, [&](size_t number, uint64_t* to) {
    for (const auto& [slab, large] : batches[number])
      to = large.empty() ? write_small(*slab, to) : write_large(slab->large().data(), large, to);
    return to;
  });
  return words * sizeof(uint64_t) + write_lots(out);
}

size_t HeapWriter::write_lots(Output& out) {
  size_t loose_bytes = 0;
  std::ranges::sort(lots_);
  std::string bytes;
  for (const uint64_t number : lots_) {
    const machine::Cellar::Lot& lot = *machine_.bales().cellar().numbered(number);
    bytes.resize(lot.bytes());
    if (!lot.read(bytes.data())) throw Error("its disk has damaged what it had spilled");
    out.write_sized(bytes);
    out.finish();
    loose_bytes += lot.loose().size();
  }
  return loose_bytes;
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

std::vector<HeapWriter::Batch> HeapWriter::plan_batches() {
  std::vector<Batch> batches;
  size_t room = 0;
  const auto add = [&](const Stretch& stretch, size_t words) {
    if (words == 0) return;
    if (words > room) {
      batches.emplace_back();
      room = Output::kFrameWords;
    }
    batches.back().push_back(stretch);
    room -= words;
  };
  for (const Slab& slab : slabs_.all()) {
    add({&slab, {}}, slab.words() - slab.large().size());
    for (std::span rest = slab.large(); !rest.empty();) {
      const size_t words = std::min(rest.size(), room > 0 ? room : Output::kFrameWords);
      add({&slab, rest.first(words)}, words);
      rest = rest.subspan(words);
    }
  }
  return batches;
}

uint64_t* HeapWriter::write_small(const Slab& slab, uint64_t* first) const {
  uint64_t* to = first;
  const auto encode_field = [&](Value field) {
    if (is_written_as_it_is(field)) return field.bits;
    field = follow(field);
    if (field.is_immediate() || !slab.covers(field.object()) || !slab.has(field.object()))
      return encode(field);
    return kNear + (slab.words_before(field.object()) - (to - first)) * sizeof(uint64_t) + field.tag();
  };
  slab.for_each_small([&](const uint64_t* object) {
    const Header header = Header{*object}.unmarked();
    const size_t words = header.words();
    if (header.is_blackhole()) {
      // Whoever was watching it will enter it again.
      to[0] = Header::make(Kind::Blackhole, header.low()).bits | uint64_t{header.task()} << 32;
      to[1] = Value{}.bits;
    } else {
      to[0] = header.bits;
      const size_t pointers = header.pointer_count();
      for (size_t i = 1; i < words; ++i) to[i] = i <= pointers ? encode_field({object[i]}) : object[i];
      if (header.kind() == Kind::Remote) to[words - 1] = Value{}.bits;  // Likewise.
    }
    to += words;
    return words;
  });
  return to;
}

uint64_t* HeapWriter::write_large(const uint64_t* object, std::span<const uint64_t> words,
                                  uint64_t* to) const {
  const Header header = Header{*object}.unmarked();
  if (header.kind() == Kind::Bytes) return std::ranges::copy(words, to).out;
  for (const uint64_t& word : words) *to++ = &word == object ? header.bits : encode({word});
  return to;
}

}  // namespace lazuli::snapshot
