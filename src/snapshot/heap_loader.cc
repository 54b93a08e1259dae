#include "snapshot/heap_loader.h"

#include <cstring>
#include <mutex>
#include <span>
#include <variant>

#include "base/bytes.h"
#include "blob/team.h"
#include "machine/spill/bales.h"
#include "machine/stored_data.h"
#include "policy/snapshots.h"
#include "snapshot/heap_format.h"
#include "snapshot/intact_tracts.h"
#include "snapshot/overflow.h"

namespace lazuli::snapshot {

class HeapLoader::Work {
 public:
  Work(machine::Machine& machine, blob::Input& in, bool spills, Split split)
      : machine_(machine), in_(in), dealer_(machine, std::move(split)) {
    read_index(ByteReader(in_.read_sized()));
    frames_ = plan_frames(sizes_);
    if (!spills) return;
    Overflow& overflow = overflow_.emplace(machine_, sizes_, frames_, in_, dealer_);
    for_each_root([&](uint64_t bits) { overflow.hold(bits); });
    overflow.survey();
  }

  LoadedHeap load() {
    dealer_.is_host() ? load_all() : load_lots();
    loaded_.shared_lots = dealer_.take_shared();
    return std::move(loaded_);
  }

 private:
  // Of one tract's small objects.
  struct Findings {
    blob::Id blob{};
    Outlook outlook;
    std::array<uint16_t, kTractSlabs> last_words{};  // Of each slab's last one.
    std::optional<PlainTract> plain;
  };

  void load_lots() {
    Overflow& overflow = overflow_.value();
    for (size_t number = 0; number < frames_.size(); ++number) {
      if (overflow.wants(frames_[number])) overflow.take(number);
      check_room(0);
    }
    overflow.take_arrays();
    overflow.take_lots();
    check_room(0);
  }

  void load_all() {
    const std::span<const FramePlan> frames = frames_;
    const bool spills = overflow_.has_value();
    for (Value& stand_in : loaded_.stand_ins) stand_in = make_stand_in(machine_);
    slabs_.resize(2 * sizes_.size());
    loaded_.recollection.tracts.resize(sizes_.size() / kTractSlabs);
    size_t words = 0;
    for (const FramePlan& frame : frames) words += frame.words;
    is_roomy_ = heap_.old_bytes() + words * sizeof(uint64_t) < heap_.limit_bytes() / 3;
    for (size_t slab = 0; !spills && slab + kTractSlabs <= sizes_.size(); slab += kTractSlabs)
      try_own_chunk(slab);
    for (size_t number = 0; number < frames.size(); ++number) make_room_for(frames[number], number);
    if (overflow_) overflow_->take_arrays();
    check_room(0);
    for_each_root([&](uint64_t& bits) { bits = decode(bits).bits; });
    for (auto& [old_id, task] : tasks_) loaded_.tasks[old_id] = machine_.restore(std::move(task));
    machine_.cells().restore(cells_);
    findings_.resize(loaded_.recollection.tracts.size());
    for (size_t number = 0; number < frames.size() && !spills; ++number) {
      if (!frames[number].offset) findings_.at(frames[number].slab / kTractSlabs).blob = in_.id_ahead(number);
    }
    in_.read_frames(frames.size(), [&](size_t number, Words words) {
      read_frame(frames[number], checked(frames[number], words));
    });
    if (overflow_) {
      Outlook unused;
      for (const auto& [words, place, is_tag] : overflow_->unlinked()) {
        if (is_tag)
          link(words.subspan(2));
        else
          link_objects(words, place, unused);
      }
    }
    for (Value* field : young_fields_) heap_.write(*field, *field);
    read_spilled();
    if (words * sizeof(uint64_t) <= loaded_.recollection.most_bytes) remember_tracts();
  }

  void check_room(size_t words) {
    const size_t bytes = heap_.old_bytes() + machine_.bales().held_bytes() + words * sizeof(uint64_t);
    if (words > heap_.limit_bytes() || bytes > policy::most_loaded_bytes(heap_.limit_bytes()))
      throw heap::OutOfMemory("it needs more than the node's {} MiB", heap_.limit_bytes() >> 20);
  }

  void read_index(ByteReader index) {
    loaded_.recollection.most_bytes = index.varint();
    sizes_.resize(index.count());
    for (SlabSize& size : sizes_) {
      size.small_words = index.varint();
      const uint64_t large = index.varint();
      size.large_words = large / 2;
      size.is_bytes = large % 2 == 1;
    }
    loaded_.stand_ins.resize(index.varint());
    read_tasks(index);
    cells_.last_let_go = static_cast<int64_t>(index.varint());
    for (size_t count = index.count(); count > 0; --count)
      cells_.entries.push_back({static_cast<int64_t>(index.varint()), {index.word()}, {index.word()}});
    loaded_.values.resize(index.count());
    for (Value& value : loaded_.values) value = {index.word()};
  }

  // Each pointer from outside the heap.
  void for_each_root(const auto& visit) {
    for (auto& [old_id, task] : tasks_) task.for_each_value(visit);
    for (machine::Cells::Entry& entry : cells_.entries) {
      visit(entry.cell.bits);
      visit(entry.region.bits);
    }
    for (Value& value : loaded_.values) visit(value.bits);
  }

  static Words checked(const FramePlan& frame, Words words) {
    if (words.size() != frame.words) throw Error("a part of a snapshot is malformed");
    return words;
  }

  // There each object starts in its former granule, so the tract gives the same blobs again. A sparse one is
  // not worth the holes, and the collector would soon move it.
  void try_own_chunk(size_t first_slab) {
    std::array<size_t, kTractSlabs> starts{};
    size_t words = 0;
    size_t end = 0;
    for (size_t index = 0; const SlabSize& size : std::span(sizes_).subspan(first_slab, kTractSlabs)) {
      if (size.small_words >= 2 * kGranuleWords || size.large_words >= heap::OldSpace::kLargeWords) return;
      starts.at(index) = std::max(end, index * kGranuleWords);
      end = starts.at(index++) + size.small_words + size.large_words;
      words += size.small_words + size.large_words;
    }
    if (end > heap::kChunkWords - heap::kSmallWords || words < heap::kChunkWords / 16 * (is_roomy_ ? 6 : 15))
      return;
    check_room(words);
    uint64_t* const chunk = heap_.allocate_lasting_chunk(words);
    for (size_t slab = first_slab; const size_t start : starts) {
      slabs_[2 * slab] = {chunk + start, sizes_[slab].small_words};
      slabs_[2 * slab + 1] = {chunk + start + sizes_[slab].small_words, sizes_[slab].large_words};
      ++slab;
    }
    loaded_.recollection.tracts[first_slab / kTractSlabs] = Tract::address_of(chunk);
  }

  void make_room_for(const FramePlan& frame, size_t number) {
    if (loaded_.recollection.tracts.at(frame.slab / kTractSlabs) != 0) return;
    if (overflow_ && overflow_->wants(frame)) {
      check_room(frame.offset ? sizes_[frame.slab].large_words : 0);
      overflow_->take(number);
    } else if (frame.offset == 0) {
      slabs_[2 * frame.slab + 1] = allocate(sizes_[frame.slab].large_words);
    } else if (!frame.offset) {
      for (size_t slab = frame.slab; slab < frame.slab + kTractSlabs; ++slab)
        slabs_.at(2 * slab) = allocate(sizes_.at(slab).small_words);
    }
  }

  std::span<uint64_t> allocate(size_t words) {
    if (words == 0) return {};
    check_room(words);
    heap_.note_lasting(words * sizeof(uint64_t));
    return {heap_.allocate_words(words), words};
  }

  [[nodiscard]] Value decode(uint64_t bits) const {
    if (is_written_as_it_is(Value{bits})) return {bits};
    const auto offset = static_cast<uint32_t>(bits);
    if (bits >> 32 == kRemoteSlab) {
      return Value{bits}.is_evaluated() ? machine_.stored_data().mapped().at(offset / sizeof(uint64_t))
                                        : loaded_.stand_ins.at(offset / sizeof(uint64_t));
    }
    const size_t number = (bits >> 32) - 1;
    const bool is_small = offset < sizes_.at(number).small_words * sizeof(uint64_t);
    const std::span<uint64_t> slab = slabs_[2 * number + (is_small ? 0 : 1)];
    if (slab.empty() && overflow_) return overflow_->find(bits);
    return {reinterpret_cast<uint64_t>(slab.data()) + (is_small ? offset : Value{bits}.tag())};
  }

  void read_tasks(ByteReader& index) {
    for (size_t count = index.count(); count > 0; --count) {
      const auto old_id = static_cast<machine::TaskId>(index.varint());
      machine::SavedTask task{.state = static_cast<machine::Task::State>(index.byte()),
                              .value = {index.word()},
                              .allocation = {.primitive = static_cast<Primitive>(index.byte()),
                                             .word = index.varint(),
                                             .second = {index.word()}},
                              .searches = {.outermost = index.varint(), .ended = index.varint()}};
      const std::string_view stack = index.sized();
      task.stack.resize(stack.size() / sizeof(uint64_t));
      std::memcpy(task.stack.data(), stack.data(), task.stack.size() * sizeof(uint64_t));
      tasks_.emplace_back(old_id, std::move(task));
    }
  }

  void read_spilled() {
    machine_.bales().adopt(bale_entries_);
    std::ranges::sort(receipts_, {}, [](Value receipt) { return receipt.raw(0); });
    for (size_t index = 0; const Value receipt : receipts_) {
      if (const uint64_t name = overflow_ ? overflow_->name_of_lot(index++) : 0; !dealer_.is_own(name)) {
        in_.drop_frame();
        machine_.resolve(receipt, dealer_.leave(name));
        continue;
      }
      const blob::Id id = in_.id_ahead(0);
      ByteReader lot(blob::bytes_of(in_.read_frame()));
      machine_.bales().cellar().store(lot.raw(lot.word()), receipt);
      loaded_.recollection.lots.emplace(receipt.raw(0), id);
      check_room(0);
    }
  }

  // On any thread, as are the next two.
  void read_frame(const FramePlan& frame, Words words) {
    if (frame.offset) {
      const std::span to = slabs_[2 * frame.slab + 1].subspan(*frame.offset, words.size());
      std::ranges::copy(words, to.begin());
      if (!sizes_[frame.slab].is_bytes) link(to.subspan(*frame.offset == 0 ? 1 : 0));
      return;
    }
    Findings& findings = findings_[frame.slab / kTractSlabs];
    for (uint64_t number = frame.slab; !words.empty(); ++number) {
      const std::span slab = slabs_[2 * number];
      std::ranges::copy(words.first(slab.size()), slab.begin());
      words = words.subspan(slab.size());
      findings.last_words.at(number - frame.slab) = link_objects(slab, place_of(number), findings.outlook);
    }
  }

  // `place` is that of the first of them. Returns the words of the last.
  size_t link_objects(std::span<uint64_t> objects, uint64_t place, Outlook& outlook) {
    size_t last_words = 0;
    for_each_object(objects, place, [&](std::span<uint64_t> object, uint64_t own_place) {
      const Header header{object[0]};
      last_words = object.size();
      if (header.kind() > Kind::Selector) [[unlikely]] {
        outlook.is_plain = false;
        adopt(object);
      }
      for (uint64_t& field : object.subspan(1, header.pointer_count())) {
        if (is_written_as_it_is(Value{field})) continue;
        const uint64_t near = reinterpret_cast<uint64_t>(object.data()) + field - kNear;
        if (field >> 32 == 0 && near - reinterpret_cast<uint64_t>(objects.data()) < objects.size_bytes()) {
          field = near;
          continue;
        }
        field = from_afar(field, own_place);
        if (!is_in_a_slab(field))
          outlook.is_open = true;
        else if (slab_of(field) / kTractSlabs != slab_of(place) / kTractSlabs)
          outlook.add_target(slab_of(field) / kTractSlabs);
        link({&field, 1});
      }
    });
    return last_words;
  }

  void adopt(std::span<uint64_t> object) {
    const Header header{object[0]};
    if (header.is_blackhole()) object[0] += (uint64_t{loaded_.tasks.at(header.task())} - header.task()) << 32;
    if (machine::is_spilled(header)) {
      const std::scoped_lock lock(mutex_);
      (header == machine::kReceipt ? receipts_ : bale_entries_).push_back(Value::of(object.data()));
    }
  }

  // None of them is near.
  void link(std::span<uint64_t> fields) {
    for (uint64_t& field : fields) {
      field = decode(field).bits;
      if (!heap_.is_young(Value{field})) continue;
      const std::scoped_lock lock(mutex_);
      young_fields_.push_back(reinterpret_cast<Value*>(&field));
    }
  }

  void remember_tracts() {
    Recollection& made = loaded_.recollection;
    blob::for_each_in_parallel<std::monostate>(
        findings_.size(), in_.threads(), [&](size_t number, std::monostate) {
          if (made.tracts[number] == 0) return;
          Findings& findings = findings_[number];
          Tract tract(made.tracts[number], number);
          const auto mark = [&](Words words) {
            if (!words.empty()) tract.slab_of(words.data()).mark(words.data(), words.size());
          };
          for (size_t slab = number * kTractSlabs; const size_t last_words : findings.last_words) {
            const Words small = slabs_[2 * slab];
            mark(small.first(small.size() - last_words));
            mark(small.last(last_words));
            mark(slabs_[2 * slab++ + 1]);
          }
          tract.count();
          findings.plain = describe(tract, std::move(findings.outlook), in_.key());
        });
    made.major_collections = heap_.statistics().major_collections;
    for (uint32_t number = 0; number < findings_.size(); ++number) {
      std::optional<PlainTract>& plain = findings_[number].plain;
      if (!plain) continue;
      plain->blob = findings_[number].blob;
      made.settled_bytes += plain->words * sizeof(uint64_t);
      made.plain.emplace(number, std::move(*plain));
    }
  }

  machine::Machine& machine_;
  heap::Heap& heap_ = machine_.heap();
  blob::Input& in_;
  LotDealer dealer_;
  std::mutex mutex_;  // For what the threads find.
  std::vector<Value*> young_fields_;
  std::vector<SlabSize> sizes_;
  std::vector<FramePlan> frames_;
  bool is_roomy_ = false;
  std::vector<std::span<uint64_t>> slabs_;  // The small objects of each, and then its large one.
  std::optional<Overflow> overflow_;        // It has what those lack.
  std::vector<std::pair<machine::TaskId, machine::SavedTask>> tasks_;
  machine::Cells::Saved cells_;
  std::vector<Value> receipts_;
  std::vector<Value> bale_entries_;
  std::vector<Findings> findings_;
  LoadedHeap loaded_;
};

HeapLoader::HeapLoader(machine::Machine& machine, blob::Input& in, bool spills, Split split) try
    : work_(std::make_unique<Work>(machine, in, spills, std::move(split))) {
} catch (const std::out_of_range&) {
  throw Error("a part of a snapshot is malformed");
}

HeapLoader::~HeapLoader() = default;

LoadedHeap HeapLoader::load() {
  try {
    return work_->load();
  } catch (const std::out_of_range&) {
    throw Error("a part of a snapshot is malformed");
  }
}

}  // namespace lazuli::snapshot
