#include "snapshot/heap_writer.h"

#include <algorithm>

#include "machine/spill/bales.h"
#include "machine/stored_data.h"
#include "snapshot/heap_format.h"
#include "snapshot/marking.h"

namespace lazuli::snapshot {

HeapWriter::HeapWriter(machine::Machine& machine, Replace replace, Recollection& last, size_t threads)
    : machine_(machine),
      replace_(std::move(replace)),
      threads_(threads),
      last_(last),
      intact_(machine.heap(), last, threads),
      slabs_(last.tracts, std::bind_front(&IntactTracts::recall, &intact_)),
      cells_(machine.cells().save()) {}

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
    for (std::optional roots = std::exchange(pending_, {}); roots; roots = intact_.follow(slabs_)) {
      for (; !roots->empty(); roots = std::exchange(pending_, {})) {
        for (const Value left : mark_from(std::move(*roots), slabs_, threads_)) visit(left);
      }
    }
  } while (keep_used_cells());
}

void HeapWriter::visit_string(Value string) {
  for (const auto& [file, mapped] : machine_.stored_data().mapped()) {
    if (mapped == string) return void(files_.emplace(string.bits, file));
  }
  Slab& slab = slabs_.cover(string.object());
  if (!slab.has(string.object())) slab.mark(string.object(), string.header().words());
}

void HeapWriter::visit(Value value) {
  if (value.is_evaluated()) return visit_string(value);
  if (value.kind() == Kind::Remote && !machine::is_spilled(value) && !replaced_.contains(value.bits))
    replaced_.emplace(value.bits, replace_(value));
  if (const Value settled = settle(value); settled != value) return push(settled);
  const Header header = value.header();
  if (header.is_blackhole()) {
    slabs_.cover(value.object()).mark(value.object(), header.words());
    keep_task(header.task());
  } else if (machine::is_failure(value)) {
    slabs_.cover(value.object()).mark(value.object(), header.words());
    for (const Value field : value.pointers()) push(field);
    has_loss_ = has_loss_ || machine::reason_of(value) == machine::Reason::Lost;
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
  if (const auto file = files_.find(value.bits); file != files_.end())
    return kRemoteSlab << 32 | file->second * sizeof(uint64_t) | value.tag();
  const auto found = remote_numbers_.find(value.bits);
  if (found == remote_numbers_.end()) return std::nullopt;
  return kRemoteSlab << 32 | found->second * sizeof(uint64_t);
}

size_t HeapWriter::write(blob::Output& out, absl::FunctionRef<void()> more) {
  if (remotes_.size() * sizeof(uint64_t) > UINT32_MAX) throw Error("it has too many placeholders");
  size_t words = 0;
  std::vector<SlabSize> sizes(slabs_.numbers());
  for (Tract& tract : slabs_.all()) {
    tract.count();
    words += tract.words();
    for (const Slab& slab : tract.slabs()) {
      const Words large = slab.large();
      sizes[slab.number()] = {slab.words() - large.size(), large.size(),
                              !large.empty() && Header{large[0]}.kind() == Kind::Bytes};
    }
  }
  for (const auto& [id, task] : tasks_) words += task.stack.size();
  constexpr size_t kNegligibleBytes = size_t{16} << 20;
  if (last_.plain.empty()) last_.most_bytes = 2 * words * sizeof(uint64_t) + kNegligibleBytes;
  write_index(out, sizes);
  const std::vector<FramePlan> frames = plan_frames(sizes);
  const size_t first_frame = write_frames(out, frames);
  const size_t first_lot = write_lots(out);
  more();
  out.finish();

  last_.plain.clear();
  last_.settled_bytes = 0;
  for (size_t number = first_frame; const FramePlan& frame : frames) {
    const blob::Id id = out.id(number++);
    std::optional<PlainTract>& tract = plain_[frame.slab / kTractSlabs];
    if (frame.offset || !tract || words * sizeof(uint64_t) > last_.most_bytes) continue;
    tract->blob = id;
    last_.settled_bytes += tract->words * sizeof(uint64_t);
    last_.plain.emplace(frame.slab / kTractSlabs, std::move(*tract));
  }
  last_.lots.clear();
  size_t loose_bytes = 0;
  for (size_t number = first_lot; const uint64_t lot : lots_) {
    last_.lots.emplace(lot, out.id(number++));
    const machine::Cellar::Lot& kept = *machine_.bales().cellar().numbered(lot);
    loose_bytes += kept.loose().size();
    spilled_bytes_ += kept.weight_bytes() - std::min(kept.weight_bytes(), kept.loose().size());
  }
  return words * sizeof(uint64_t) + loose_bytes;
}

void HeapWriter::write_index(blob::Output& out, std::span<const SlabSize> sizes) {
  ByteWriter index;
  index.varint(last_.most_bytes);
  index.varint(sizes.size());
  for (const SlabSize& size : sizes) {
    index.varint(size.small_words);
    index.varint(2 * size.large_words + (size.is_bytes ? 1 : 0));
  }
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
}

size_t HeapWriter::write_frames(blob::Output& out, std::span<const FramePlan> frames) {
  const size_t first =
      out.write_blobs(frames.size(), [=, this](size_t number, blob::Scratch<uint64_t>& buffer) {
        const FramePlan& frame = frames[number];
        buffer.resize(heap::kChunkWords + kGranuleWords);
        return frame.offset ? fill_large(frame, buffer.data())
                            : fill_small(*slabs_.numbered(frame.slab / kTractSlabs), buffer.data());
      });
  plain_.resize(last_.tracts.size());
  for (size_t index = 0; index < frames.size(); ++index) {
    if (frames[index].offset) continue;
    const size_t number = frames[index].slab / kTractSlabs;
    if (const std::optional<blob::Id> id = intact_.blob_of(*slabs_.numbered(number), slabs_)) {
      out.presume(first + index, *id);
      plain_[number] = last_.plain.at(number);
    }
  }
  return first;
}

// A lot never changes, so one that a base has is not even read.
size_t HeapWriter::write_lots(blob::Output& out) {
  std::ranges::sort(lots_);
  const machine::Cellar& cellar = machine_.bales().cellar();
  const size_t first =
      out.write_blobs(lots_.size(), [this, &cellar](size_t index, blob::Scratch<uint64_t>& buffer) {
        const machine::Cellar::Lot& lot = *cellar.numbered(lots_[index]);
        const size_t words = lot.bytes() / sizeof(uint64_t) + 2;
        buffer.resize(std::max(buffer.size(), words));
        buffer[0] = lot.bytes();
        buffer[words - 1] = 0;
        if (!lot.read(reinterpret_cast<char*>(&buffer[1])))
          throw Error("its disk has damaged what it had spilled");
        return blob::Output::Filled{Words(buffer).first(words), /*is_opaque=*/true};
      });
  for (size_t index = 0; index < lots_.size(); ++index) {
    if (const auto known = last_.lots.find(lots_[index]); known != last_.lots.end())
      out.presume(first + index, known->second);
  }
  return first;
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
    out.word(task.allocation.second.bits);
    out.varint(task.searches.outermost);
    out.varint(task.searches.ended);
    out.sized(blob::bytes_of(task.stack));
  }
}

blob::Output::Filled HeapWriter::fill_small(const Tract& tract, uint64_t* buffer) {
  uint64_t* to = buffer;
  Outlook outlook;
  for (const Slab& slab : tract.slabs()) to = write_small(slab, to, outlook);
  plain_[tract.number()] = describe(tract, std::move(outlook), last_.catalogue.key);
  return {{buffer, to}};
}

blob::Output::Filled HeapWriter::fill_large(const FramePlan& frame, uint64_t* buffer) const {
  uint64_t* to = buffer;
  const Words object = slabs_.numbered(frame.slab / kTractSlabs)->slabs()[frame.slab % kTractSlabs].large();
  const Words words = object.subspan(*frame.offset, frame.words);
  const Header header = Header{object[0]}.unmarked();
  if (header.kind() == Kind::Bytes) return {words, /*is_opaque=*/true};
  for (const uint64_t& word : words) *to++ = &word == object.data() ? header.bits : encode({word});
  return {{buffer, to}};
}

uint64_t* HeapWriter::write_small(const Slab& slab, uint64_t* first, Outlook& outlook) const {
  uint64_t* to = first;
  const auto encode_field = [&](Value field) {
    if (is_written_as_it_is(field)) return field.bits;
    if (!field.is_evaluated()) {
      // Another link may take a young one's address.
      outlook.is_open = outlook.is_open || machine_.heap().is_young(field);
      field = follow(field);
      if (is_written_as_it_is(field)) return field.bits;
    }
    const uint64_t* object = field.object();
    const Slab* home = slab.covers(object) ? &slab : slabs_.find(object);
    if (home == nullptr || !home->has(object)) [[unlikely]] {
      outlook.is_open = true;
      return encode(field);
    }
    if (home == &slab)
      return kNear + (slab.words_before(object) - (to - first)) * sizeof(uint64_t) + field.tag();
    if (home->number() / kTractSlabs != slab.number() / kTractSlabs)
      outlook.add_target(home->number() / kTractSlabs);
    return place_of(home->number(), home->words_before(object)) | field.tag();
  };
  slab.for_each_small([&](const uint64_t* object) {
    const Header header = Header{*object}.unmarked();
    const size_t words = header.words();
    if (header.kind() > Kind::Selector) outlook.is_plain = false;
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

}  // namespace lazuli::snapshot
