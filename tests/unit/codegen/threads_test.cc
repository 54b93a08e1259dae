// Runs generated code on real threads that share one heap. A program gives a list of thunks, and each becomes
// a task, which any thread may run. A lost wake-up hangs the test.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "code/loader.h"
#include "unit/codegen/compile_text.h"

namespace lazuli::codegen {
namespace {

using machine::Outcome;
using testing::Each;

constexpr size_t kThreads = 6;
constexpr int kRounds = 10;

class Crew {
 public:
  explicit Crew(Header entry, size_t nursery_bytes = 4096, machine::Sampler* sampler = nullptr)
      : machine_({.heap = {.nursery_bytes = nursery_bytes, .evaluators = kThreads}}, host_) {
    const heap::Heap::Access access(machine_.heap());
    const machine::TaskId root = machine_.spawn(machine_.heap().allocate(entry));
    Outcome outcome;
    while (outcome.kind != Outcome::Kind::Finished) outcome = machine_.run(root);
    for (Value list = outcome.value; !list.is_immediate(); list = follow(list.pointer(1)))
      ready_.push_back(machine_.spawn(list.pointer(0)));
    count_ = ready_.size();
    machine_.set_sampler(sampler);
  }

  // Each task's Int, or its failure's message.
  std::vector<std::string> run() {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < kThreads; ++index) threads.emplace_back(&Crew::work, this, index);
    threads.clear();
    return results_;
  }

 private:
  void work(size_t evaluator) {
    heap::set_this_evaluator(evaluator);
    for (;; std::this_thread::yield()) {
      std::unique_lock lock(mutex_);
      if (results_.size() == count_) return;
      if (ready_.empty()) continue;
      const machine::TaskId id = ready_.front();
      ready_.pop_front();
      lock.unlock();

      const heap::Heap::Access access(machine_.heap());
      const auto [kind, value] = machine_.run(id);
      if (kind == Outcome::Kind::Blocked) machine_.watch(value, id);
      lock.lock();
      if (kind == Outcome::Kind::Yielded) ready_.push_back(id);
      if (kind == Outcome::Kind::Finished) results_.push_back(std::to_string(value.payload()));
      if (kind == Outcome::Kind::Failed) results_.emplace_back(machine::message_of(value));
      for (const uint64_t token : machine_.take_woken()) ready_.push_back(token);
      lock.unlock();
    }
  }

  NoInput host_;
  machine::Machine machine_;
  size_t count_ = 0;
  std::mutex mutex_;
  std::deque<machine::TaskId> ready_;
  std::vector<std::string> results_;
};

// `shared` binds xs, and `each` is a task's goal.
Header program(std::string_view shared, std::string_view each, std::string_view globals = "") {
  return code::Loader::instance().load(compile(fmt::format(
      R"({} (def many (\ (n# xs rest) (case n# m# (0 rest) (_ (case (Sub n# 1) k# (_ (many k# xs (Cons {} rest))))))))
            (def main (\ (u) (letrec ((xs {})) (many 12 xs Nil)))))",
      globals, each, shared)));
}

void expect_all(Header entry, const std::string& result) {
  for (int round = 0; round < kRounds; ++round) {
    const std::vector<std::string> results = Crew(entry, round % 2 == 0 ? 16 << 10 : 1 << 20).run();
    EXPECT_THAT(results, testing::AllOf(testing::SizeIs(12), Each(result)));
  }
}

TEST(Threads, RaceAlongOneLazyList) {
  expect_all(program("(map (add (I 1)) (upto 1 10000))", "(sum xs)"), "50015000");
}

TEST(Threads, WaitForSlowElements) {
  expect_all(program(R"((map (\ (x) (add x (sum (upto 1 1000)))) (upto 1 20)))", "(sum xs)"), "10010210");
}

TEST(Threads, ShareATopLevelConstant) {
  expect_all(program("Nil", "(sum table)", "(def table (upto 1 10000))"), "50005000");
}

TEST(Threads, AllGetTheErrorOfASharedThunk) {
  expect_all(program(R"((case (sum (upto 1 10000)) x (_ (case (Raise "oops") y))))", "(sum xs)"), "oops");
}

TEST(Threads, FindALoopThatTheyEnterAtDifferentPlaces) {
  const std::string_view ring = R"((def after (\ (x) (case (sum (upto 1 2000)) s (_ (add s x))))))";
  const std::string_view thunks =
      "(letrec ((a (after b)) (b (after c)) (c (after a))) (Cons a (Cons b (Cons c Nil))))";
  const Header entry =
      code::Loader::instance().load(compile(fmt::format(R"({} (def main (\ (u) {})))", ring, thunks)));
  for (int round = 0; round < 10 * kRounds; ++round)
    EXPECT_THAT(Crew(entry, 1 << 20).run(), testing::ElementsAre("<<loop>>", "<<loop>>", "<<loop>>"));
}

struct Counter : machine::Sampler {
  bool begin_run(machine::TaskId /*task*/, const uint64_t* /*hp*/) override { return true; }
  void on_entry(Value /*thunk*/, Header /*header*/, const uint64_t* /*hp*/) override { ++entries; }
  void on_update(Value /*thunk*/, Value /*result*/, const uint64_t* /*hp*/) override { ++updates; }
  void end_run() override {}

  std::atomic<int> entries = 0;
  std::atomic<int> updates = 0;
};

// The thunks are the 12 goals, `sum`, the list and its 5,000 tails.
TEST(Threads, EnterEachThunkOnceInASamplersSight) {
  const Header entry = program("(upto 1 5000)", "(sum xs)");
  for (int round = 0; round < kRounds; ++round) {
    Counter counter;
    EXPECT_THAT(Crew(entry, 1 << 20, &counter).run(), Each("12502500"));
    EXPECT_EQ(counter.entries, 5014);
    EXPECT_EQ(counter.updates, 5014);
  }
}

}  // namespace
}  // namespace lazuli::codegen
