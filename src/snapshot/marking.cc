#include "snapshot/marking.h"

#include <thread>

#include "base/time.h"
#include "blob/scratch.h"
#include "blob/team.h"
#include "machine/stored_data.h"

namespace lazuli::snapshot {
namespace {

constexpr size_t kSliceValues = 2048;  // Of a long array.
constexpr size_t kVisitsPerTurn = 2048;
// Starting a thread costs about as much as one turn.
constexpr size_t kTurnsPerHelper = 4;
constexpr size_t kWideValues = 4096;
constexpr size_t kWordsAhead = 64;
// A thread with no work polls, since to wake it would cost a busy one more than a turn.
constexpr Duration kNap = 20us;

// The work that no thread has.
struct Pool {
  std::mutex mutex;
  std::vector<blob::Scratch<Value>> stacks;
  std::vector<std::span<const Value>> arrays;
  size_t busy = 0;
  std::atomic<ptrdiff_t> wanted = 0;  // Idle threads, less the stacks.
  blob::Scratch<Value> left;
};

class Marker {
 public:
  Marker(Pool& pool, Slabs& slabs) : pool_(pool), slabs_(slabs) {}

  // Until no thread has work. The others would wait for ever for one that had thrown.
  void run(blob::Team* team) noexcept {
    for (size_t turns = 0; take(); rest()) {
      while (take_turn()) {
        if (pool_.wanted > 0) share();
        if (team != nullptr && ++turns % kTurnsPerHelper == 0) team->grow();
      }
    }
  }

 private:
  bool take() {
    for (++pool_.wanted;; std::this_thread::sleep_for(kNap)) {
      std::unique_lock lock(pool_.mutex);
      if (pool_.stacks.empty() && pool_.arrays.empty()) {
        if (pool_.busy == 0) return false;
        continue;
      }
      ++pool_.busy;
      if (!pool_.stacks.empty()) {
        stack_ = std::move(pool_.stacks.back());
        size_ = stack_.size();
        pool_.stacks.pop_back();
        return true;
      }
      --pool_.wanted;
      std::span<const Value>& array = pool_.arrays.back();
      const std::span slice = array.first(std::min(array.size(), kSliceValues));
      array = array.subspan(slice.size());
      if (array.empty()) pool_.arrays.pop_back();
      lock.unlock();
      size_ = push(slice, 0, /*is_widening=*/false);
      return true;
    }
  }

  void rest() {
    const std::scoped_lock lock(pool_.mutex);
    --pool_.busy;
    pool_.left.insert(pool_.left.end(), left_.begin(), left_.end());
    left_.clear();
  }

  // It keeps the ends, one of which is the rest of any list: to hand that over would only hold it up.
  void share() {
    if (size_ < 3) return;
    const auto first = stack_.begin() + 1;
    const auto last = first + static_cast<ptrdiff_t>(size_ / 2);
    blob::Scratch<Value> half(first, last);
    size_ -= half.size();
    std::copy_n(last, size_ - 1, first);
    const std::scoped_lock lock(pool_.mutex);
    pool_.stacks.push_back(std::move(half));
    --pool_.wanted;
  }

  // The first field goes on top, as the collector has laid the objects out in that order. With the last on
  // top, a list leaves its elements on the stack, where they can be shared.
  size_t push(std::span<const Value> fields, size_t size, bool is_widening) {
    if (size + fields.size() > stack_.size()) stack_.resize(2 * (size + fields.size()));
    Value* const stack = stack_.data();
    for (size_t i = 0; i < fields.size(); ++i) {
      const Value field = fields[is_widening ? i : fields.size() - 1 - i];
      if (is_written_as_it_is(field)) continue;
      __builtin_prefetch(field.object());
      stack[size++] = field;
    }
    return size;
  }

  // Returns whether it used the whole of it.
  bool take_turn() {
    const size_t wide_size = pool_.wanted > 0 ? kWideValues : 0;
    size_t size = size_;
    size_t fuel = fuel_;
    Slab* slab = nullptr;
    Slab::Pending pending;
    for (; size > 0 && fuel > 0; --fuel) {
      const Value value = follow(stack_[--size]);
      if (is_written_as_it_is(value)) continue;
      const uint64_t* object = value.object();
      if (slab == nullptr || !slab->covers(object)) slab = &slabs_.cover(object);
      if (slab->has(object)) continue;
      __builtin_prefetch(object + kWordsAhead);
      const Header header{*object};
      if (value.is_evaluated()
              ? header.kind() == Kind::Bytes && header.byte_count() >= machine::StoredData::kLeastBytes
              : header.kind() == Kind::Remote || header.kind() == Kind::Failure || header.is_blackhole())
        left_.push_back(value);
      else if (pending.mark(*slab, object, header.words()))
        size = scan({&value.pointer(0), header.pointer_count()}, size, size < wide_size);
    }
    size_ = size;
    fuel_ = fuel == 0 ? kVisitsPerTurn : fuel;
    return fuel == 0;
  }

  size_t scan(std::span<const Value> fields, size_t size, bool is_widening) {
    if (fields.size() <= kSliceValues) return push(fields, size, is_widening);
    const std::scoped_lock lock(pool_.mutex);
    pool_.arrays.push_back(fields);
    return size;
  }

  Pool& pool_;
  Slabs& slabs_;
  blob::Scratch<Value> stack_;
  size_t size_ = 0;  // Of the part of it that is in use.
  size_t fuel_ = kVisitsPerTurn;
  blob::Scratch<Value> left_;
};

}  // namespace

std::vector<Value> mark_from(std::vector<Value> roots, Slabs& slabs, size_t threads) {
  Pool pool;
  pool.stacks.emplace_back(roots.begin(), roots.end());
  --pool.wanted;
  blob::Team team(threads, [&] { Marker(pool, slabs).run(nullptr); });
  Marker(pool, slabs).run(&team);
  team.wait();
  roots.assign(pool.left.begin(), pool.left.end());
  return roots;
}

}  // namespace lazuli::snapshot
