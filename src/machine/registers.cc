#include "machine/registers.h"

#include <asm/prctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <mutex>

#include "base/descriptor.h"
#include "base/error.h"
#include "heap/world.h"
#include "machine/stub_constants.h"

extern "C" const char lazuli_stubs[];
extern "C" const char lazuli_stubs_end[];

namespace lazuli::machine {
namespace {

using abi::Registers;
constexpr size_t kPageBytes = 4096;

static_assert(STUB_BYTES == abi::kStubBytes);
static_assert(STUB_COUNT == static_cast<int>(abi::Stub::Deferred) + 1);
static_assert(REGISTER_HEAP_LIMIT == offsetof(Registers, heap_limit));
static_assert(REGISTER_WRITTEN == offsetof(Registers, written));
static_assert(REGISTER_TASK_STACK == offsetof(Registers, task_stack));
static_assert(REGISTER_SYSTEM_STACK == offsetof(Registers, system_stack));
static_assert(REGISTER_HANDLERS == offsetof(Registers, handlers));
static_assert(REGISTER_NURSERY_LIMIT == offsetof(Registers, nursery_limit));
static_assert(REGISTER_BARRIER == offsetof(Registers, barrier));
static_assert(REGISTER_NURSERIES == offsetof(Registers, nurseries));
static_assert(REGISTER_PAGE_OWNERS == offsetof(Registers, page_owners));
static_assert(REGISTER_INTERCEPTED == offsetof(Registers, intercepted));
static_assert(REGISTER_OWN_PAGES == offsetof(Registers, own_pages));
static_assert(REGISTER_BLACKHOLE == offsetof(Registers, blackhole));
static_assert(REGISTER_DEFERRED_HEADER == offsetof(Registers, deferred_header));
static_assert(REGISTER_DEFERRED == offsetof(Registers, deferred));
static_assert(NURSERY_PAGE_SHIFT == abi::kNurseryPageShift && NURSERY_PAGES == abi::kNurseryPages);
static_assert(YOUNG_SHIFT == abi::kYoungShift);
static_assert(KIND_SELECTOR == static_cast<int>(Kind::Selector));
static_assert(REGISTER_UPDATABLE == offsetof(Registers, updatable));
static_assert(REGISTER_NEXT_CODE == offsetof(Registers, next_code));
static_assert(HEADER_INDIRECTION == abi::kIndirection.bits);
static_assert(UNIT == Value::nullary(0).bits);
static_assert(CALL_YIELD == static_cast<int>(abi::Call::Yield));
static_assert(CALL_BLOCKED == static_cast<int>(abi::Call::Blocked));
static_assert(CALL_UPDATE == static_cast<int>(abi::Call::Update));
static_assert(CALL_FINISHED == static_cast<int>(abi::Call::Finished));
static_assert(CALL_CLAIM == static_cast<int>(abi::Call::Claim));

constinit std::array<Registers, heap::kMaxEvaluators> all_registers{};

void map_stubs() {
  void* const wanted = reinterpret_cast<void*>(abi::kStubsAddress);  // NOLINT(performance-no-int-to-ptr)
  if (mmap(wanted, kPageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1,
           0) != wanted)
    throw Error("cannot map the evaluator's page at {:#x}", abi::kStubsAddress);
  LAZULI_CHECK(stubs().size() <= kPageBytes);
  std::memcpy(wanted, stubs().data(), stubs().size());
  if (mprotect(wanted, kPageBytes, PROT_READ | PROT_EXEC) != 0)
    throw Error("cannot make the evaluator's stubs executable");
}

}  // namespace

std::string_view stubs() {
  return {lazuli_stubs,
          reinterpret_cast<uintptr_t>(lazuli_stubs_end) - reinterpret_cast<uintptr_t>(lazuli_stubs)};
}

Registers& registers(size_t evaluator) { return all_registers[evaluator]; }

void install(Registers& registers) {
  static thread_local Registers* installed = nullptr;
  if (installed == &registers) return;
  static std::once_flag mapped;
  std::call_once(mapped, map_stubs);
  if (syscall(SYS_arch_prctl, ARCH_SET_GS, &registers) != 0)
    throw Error("cannot set the evaluator's segment register: {}", system_reason());
  installed = &registers;
}

}  // namespace lazuli::machine
