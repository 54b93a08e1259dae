#include "machine/private_thunks.h"

#include <thread>
#include <utility>

#include "base/spin_lock.h"
#include "machine/registers.h"

namespace lazuli::machine {

// Every nursery starts on such a page, and has all of its last.
static_assert(size_t{1} << abi::kNurseryPageShift == heap::kHugePageBytes);
static_assert(abi::kNurseryPages * heap::kHugePageBytes == heap::Spaces::kPartBytes);

PrivateThunks::PrivateThunks(const heap::Heap& heap)
    : heap_(heap), base_(reinterpret_cast<uint64_t>(heap.nurseries())), nurseries_(heap.evaluators()) {}

void PrivateThunks::begin_run(Checks checks) {
  abi::Registers& regs = registers(heap::this_evaluator());
  regs.nurseries = base_;
  regs.page_owners = owners_.data();
  regs.private_from = 0;
  regs.private_bytes = nurseries_.size() == 1 && checks == Checks::kNone ? UINT64_MAX : 0;
  regs.own_pages = nurseries_.size() == 1 && checks != Checks::kByRuntime ? 0 : kNoPages;
  if (nurseries_.size() == 1) return;
  Nursery& nursery = own();
  if (checks == Checks::kByRuntime) {
    if (!nursery.is_asked.exchange(true)) mark(nursery, 0);
    return;
  }
  if (heap_.top() == heap_.nursery()) make_private(nursery);
  if (nursery.is_asked) return;
  nursery.claims_plainly = true;
  if (checks == Checks::kByStub) {
    regs.own_pages = 1 + heap::this_evaluator();
    return;
  }
  regs.private_from = base_ + (nursery.first_page << abi::kNurseryPageShift);
  regs.private_bytes = (nursery.end_page - nursery.first_page) << abi::kNurseryPageShift;
}

// The private range is the eden, for good, so the stub must see to the nursery.
void PrivateThunks::begin_eden() {
  abi::Registers& regs = registers(heap::this_evaluator());
  if (nurseries_.size() == 1) return;
  regs.private_from = reinterpret_cast<uint64_t>(heap_.nursery());
  regs.private_bytes = 2 * heap::Spaces::kEdenWords * heap::kWordBytes;
  regs.own_pages =
      own().claims_plainly.load(std::memory_order_relaxed) ? 1 + heap::this_evaluator() : kNoPages;
}

// It is empty, so nobody is about to claim anything in it.
void PrivateThunks::make_private(Nursery& nursery) {
  const size_t first_page = page_of(reinterpret_cast<uint64_t>(heap_.nursery()));
  const size_t end_page = page_of(reinterpret_cast<uint64_t>(heap_.limit() - 1)) + 1;
  if (!nursery.is_asked && first_page == nursery.first_page && end_page == nursery.end_page) return;
  mark(nursery, 0);
  nursery.first_page = first_page;
  nursery.end_page = end_page;
  nursery.is_asked = false;
  mark(nursery, 1 + heap::this_evaluator());
}

void PrivateThunks::mark(const Nursery& nursery, size_t owner) {
  for (size_t page = nursery.first_page; page < nursery.end_page; ++page)
    owners_[page].store(owner, std::memory_order_release);
}

void PrivateThunks::notice() {
  if (!own().claims_plainly.load(std::memory_order_relaxed) || !own().is_asked) return;
  abi::Registers& regs = registers(heap::this_evaluator());
  // Under Checks::kByStub, the private range is one thunk that the runtime has claimed.
  if (std::exchange(regs.own_pages, kNoPages) == kNoPages) regs.private_bytes = 0;
  end_run();
}

void PrivateThunks::share(Value object) {
  constexpr int kSpinsBeforeYielding = 256;
  const size_t page = page_of(object.bits);
  const size_t owner = page < owners_.size() ? owners_[page].load() : 0;
  if (owner == 0 || owner - 1 == heap::this_evaluator()) return;
  Nursery& nursery = nurseries_[owner - 1];
  nursery.is_asked = true;
  if (nursery.claims_plainly) registers(owner - 1).heap_limit = 0;
  for (int spins = 0; nursery.claims_plainly;) {
    notice();
    spins++ < kSpinsBeforeYielding ? cpu_relax() : std::this_thread::yield();
  }
  mark(nursery, 0);
}

}  // namespace lazuli::machine
