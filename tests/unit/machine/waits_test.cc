// The machine's calls, from real threads. No generated code runs, so ThreadSanitizer sees all of it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/primitive.h"
#include "machine/machine.h"

namespace lazuli::machine {
namespace {

constexpr size_t kThreads = 4;
constexpr size_t kObjects = 2000;

class MachineThreads : public testing::Test, Host {
 protected:
  std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }

  void on_every_thread(const std::function<void(size_t evaluator)>& work) {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < kThreads; ++index) {
      threads.emplace_back([&, index] {
        heap::set_this_evaluator(index);
        const heap::Heap::Access access(machine_.heap());
        work(index);
      });
    }
  }

  Machine machine_{{.heap = {.nursery_bytes = 1 << 20, .evaluators = kThreads}}, *this};
};

TEST_F(MachineThreads, OnlyOneClaimsAThunk) {
  const Header header = Header::make(Kind::Thunk, 1234);
  std::vector<Value> thunks(kObjects);
  for (Value& thunk : thunks) thunk = machine_.heap().allocate(header);
  std::atomic<size_t> claims = 0;
  on_every_thread([&](size_t /*evaluator*/) {
    for (const Value thunk : thunks) {
      if (machine_.try_claim(thunk) != header) continue;
      ++claims;
      machine_.resolve(thunk, Value::small_word(7));
    }
  });
  EXPECT_EQ(claims, kObjects);
  for (const Value thunk : thunks) EXPECT_EQ(machine_.inspect(thunk), Value::small_word(7));
}

TEST_F(MachineThreads, AnUnclaimedThunkCanBeClaimedAgain) {
  const Header header = Header::make(Kind::Thunk, 1234);
  const Value thunk = machine_.heap().allocate(header);
  ASSERT_EQ(machine_.try_claim(thunk), header);
  EXPECT_EQ(machine_.try_claim(thunk), std::nullopt);
  Machine::unclaim(thunk, header);
  EXPECT_EQ(machine_.try_claim(thunk), header);
}

TEST_F(MachineThreads, EveryTaskThatBlocksOnARemoteIsWokenOnce) {
  std::vector<Value> remotes(kObjects);
  for (Value& remote : remotes) remote = machine_.make_remote(0, 0);
  std::atomic<size_t> finished = 0;
  std::array<std::vector<uint64_t>, kThreads> woken;
  const auto run = [&](TaskId id) {
    const Outcome outcome = machine_.run_slice(id);
    if (outcome.kind == Outcome::Kind::Blocked) return machine_.watch(outcome.value, id);
    EXPECT_EQ(outcome.value, Value::small_word(7));
    ++finished;
  };
  on_every_thread([&](size_t evaluator) {
    for (size_t index = 0; index < kObjects; ++index) {
      run(machine_.spawn(remotes[index]));
      if (index % kThreads == evaluator) machine_.resolve(remotes[index], Value::small_word(7));
    }
    woken[evaluator] = machine_.take_woken();
  });
  on_every_thread([&](size_t evaluator) { std::ranges::for_each(woken[(evaluator + 1) % kThreads], run); });
  EXPECT_EQ(finished, kThreads * kObjects);
  EXPECT_EQ(machine_.stack_bytes(), 0);
}

// 2^bits squared, by way of the operation's work.
void expect_square_set_aside(heap::Heap& heap, uint64_t bits) {
  const uint64_t power = run_primitive(heap, Primitive::IntegerShift, Value::small_word(1).bits, bits);
  try {
    run_primitive(heap, Primitive::IntegerMul, power, power);
    ADD_FAILURE() << "it held the evaluator";
  } catch (const LongOperation& operation) {
    const std::unique_ptr<SideWork> work = SideWork::in_thread(operation.prepare());
    heap.collect(true);
    std::optional<std::string> bytes;
    while (!bytes) bytes = work->wait(1ms);
    EXPECT_EQ(run_primitive(heap, Primitive::IntegerLog2, operation.finish(heap, *bytes), 0), 2 * bits);
  }
}

TEST_F(MachineThreads, ALongProductHoldsUpNoCollection) {
  const heap::Heap::Access access(machine_.heap());
  expect_square_set_aside(machine_.heap(), 1'000'000);
}

TEST(SideWork, AProcessGivesItsBytes) {
  const std::string bytes(1 << 20, 'x');
  const std::unique_ptr<SideWork> work = SideWork::in_process([&] { return std::string(bytes); });
  std::optional<std::string> result;
  while (!result) result = work->wait(1ms);
  EXPECT_EQ(result, bytes);
}

}  // namespace
}  // namespace lazuli::machine
