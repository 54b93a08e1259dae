// A long operation on Integers that begins again has its operands, whatever was spilled or evicted meanwhile.
#include <gtest/gtest.h>

#include "code/loader.h"
#include "compiler/pipeline.h"
#include "machine/big.h"
#include "machine/machine.h"
#include "machine/spill/baler.h"

namespace lazuli::machine {
namespace {

constexpr const char* kGcd = R"(
{-# NOINLINE scaled #-}
scaled :: Integer -> Int -> Integer
scaled base power = 1001 * base ^ power
main = print (gcd (scaled 3 300000) (scaled 5 200000))
)";

class LongOperands : public testing::Test, public Host {
 protected:
  std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }

  // The gcd's work is lost after `disturb`, as when its process dies or its job goes back to a snapshot.
  std::string output_after(const std::function<void()>& disturb) {
    static const code::Executable kProgram = compiler::to_executable({{"Main.hs", kGcd}});
    main_ = machine_.spawn(machine_.heap().allocate(code::Loader::instance().load(kProgram)));
    Task& task = const_cast<Task&>(machine_.task(main_));
    while (!task.operation || task.allocation.primitive != Primitive::IntegerGcd) {
      if (machine_.run_slice(main_).kind != Outcome::Kind::Yielded) return "the gcd was not long";
      machine_.safe_point();
    }
    disturb();
    task.operation.reset();
    task.state = Task::State::Allocating;
    while (machine_.run(main_).kind == Outcome::Kind::Yielded) continue;
    return machine_.take_output();
  }

  Machine machine_{{.heap = {.limit_bytes = size_t{64} << 20, .evaluators = 2}}, *this};
  TaskId main_ = 0;
};

TEST_F(LongOperands, AreNotSpilled) {
  EXPECT_EQ(output_after([&] { Baler(machine_).run({4096, SIZE_MAX}); }), "1001\n");
}

TEST_F(LongOperands, AreNotEvicted) {
  const auto evict = [&] {
    std::vector<heap::Heap::Substitution> substitutions;
    const auto see = [&](Value value) {
      if (!value.is_immediate() && value.header().unmarked() == kBig)
        substitutions.push_back({value, machine_.make_remote(0, 0)});
    };
    const Value held = machine_.task(main_).value;
    std::ranges::for_each(held.pointers(), see);
    machine_.save(main_).for_each_value([&](uint64_t bits) { see({bits}); });
    EXPECT_GE(substitutions.size(), 2);
    machine_.heap().substitute(substitutions);
  };
  EXPECT_EQ(output_after(evict), "1001\n");
}

}  // namespace
}  // namespace lazuli::machine
