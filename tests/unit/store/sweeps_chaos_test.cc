// Clients submit, read, hold, cancel and delete sweeps while the nemesis strikes.
#include <gtest/gtest.h>

#include <list>

#include "store/rows.h"
#include "unit/store/chaos.h"
#include "unit/store/nemesis.h"
#include "unit/store/toy_sweep.h"
#include "unit/store/wiretap.h"

namespace lazuli::store {
namespace {

class SweepChaos {
 public:
  explicit SweepChaos(uint64_t seed, size_t node_threads = 1) : world_(seed), nemesis_(world_) {
    world_.log.node_threads = node_threads;
  }

  // Returns how many rows were seen to be saved while the faults lasted.
  size_t run() {
    for (int client = 0; client < 3; ++client) {
      const World::User user = world_.connect();
      ++working_;
      world_.spawn(user, work(*user.session));
    }
    for (const Time end = world_.network.now() + 10s; world_.network.now() < end;) {
      world_.network.run_for(nemesis_.strike());
      for (const Known& sweep : sweeps_) check_copies(sweep);
    }
    nemesis_.heal_all();
    is_stopping_ = true;
    EXPECT_TRUE(world_.network.run_until([this] { return working_ == 0; }, world_.network.now() + 2min));
    world_.network.run_for(5s);
    size_t seen = 0;
    for (Known& sweep : sweeps_) {
      seen += sweep.saved.size();
      check_end(sweep);
    }
    world_.network.run_for(5s);
    for (const auto& [index, node] : world_.nodes) EXPECT_EQ(node->roots(), 0);
    return seen;
  }

 private:
  // What clients have been told. Each part, once set, binds every later answer.
  struct Known {
    ToySweep toy;
    Hash id;
    bool exists = false;
    bool is_refused = false;
    bool is_finished = false;
    bool may_be_cancelled = false;
    bool may_be_deleted = false;
    bool is_deleted = false;
    bool is_holding = false;              // A hold or a release is under way.
    std::optional<bool> is_held = false;  // Unless the last of those failed.
    int holds = 0;
    std::set<uint32_t> saved;
    std::set<uint32_t> cancelling;
  };

  size_t below(size_t bound) { return world_.network.random()() % bound; }

  void check_copies(const Known& sweep) {
    if (sweep.may_be_deleted) return;
    const size_t least = nemesis_.has_amnesiac() ? 1 : kMajority;
    for (const uint32_t row : sweep.saved) {
      size_t copies = 0;
      for (size_t replica = 0; replica < kReplicas; ++replica) {
        const auto held =
            world_.store.disk(replica).table().summary(key_of(Kind::kOutcome, row_id(sweep.id, row)));
        if (held && held->rank() >= Outcome::SAVED) ++copies;
      }
      ASSERT_GE(copies, least) << "row " << row;
    }
  }

  void check_end(Known& sweep) {
    if (sweep.is_refused) {
      const auto next = world_.log.starts.lower_bound(sweep.id);
      EXPECT_TRUE(next == world_.log.starts.end() || submission_of(next->first) != sweep.id)
          << "a refused sweep ran";
    }
    if (sweep.is_deleted) {
      EXPECT_TRUE(says(exit_of([&] { world_.status(row_id(sweep.id, 1)); }), "deleted"));
    }
    if (!sweep.exists || sweep.may_be_deleted) return;
    if (sweep.is_held != false) {
      const auto starts = [&] {
        return std::vector(world_.log.starts.lower_bound(sweep.id),
                           world_.log.starts.upper_bound(row_id(sweep.id, kMaxRows)));
      };
      const auto before = starts();
      world_.network.run_for(3s);
      EXPECT_TRUE(sweep.is_held != true || starts() == before) << "a held sweep ran";
      ask(world_, hold_of(sweep.id, false));
    }
    world_.wait(sweep.id);
    sweep.is_finished = true;
    world_.run(world_.admin(), read(*world_.admin().session, sweep));
  }

  Task<> work(Session& session) {
    while (!is_stopping_) {
      const size_t choice = below(40);
      if (choice < 2 || sweeps_.empty()) {
        co_await submit(session);
      } else {
        Known& sweep = *std::next(sweeps_.begin(), static_cast<int>(below(sweeps_.size())));
        const bool existed = sweep.exists;
        try {
          co_await use(session, sweep, choice);
        } catch (const StoreError& error) {
          EXPECT_TRUE(error.worth_retrying() || sweep.may_be_deleted || !existed) << error.what();
        }
      }
      co_await session.executor().sleep(Duration(below(Duration(200ms).count())));
    }
    --working_;
  }

  Task<> submit(Session& session) {
    Known& sweep = sweeps_.emplace_back();
    ToySweep& toy = sweep.toy = {.rows = static_cast<uint32_t>(below(2) == 0 ? 5 : 300 + below(500))};
    toy.common = {.key = std::to_string(sweeps_.size())};
    toy.other_run_ms[1 + below(toy.rows)] = 1500;
    toy.with_chunks.insert(1 + below(toy.rows));
    if (below(2) == 0) toy.failing.insert(1 + below(toy.rows));
    const Submission submission = toy.submission();
    Commit commit;
    *commit.mutable_program() = submission.program;
    commit.set_key(submission.key);
    cut_into_pages(submission.rows, *commit.mutable_rows());
    sweep.id = job_id(kOperator, commit);
    try {
      const Hash id = co_await session.submit(submission, "");
      EXPECT_EQ(id, sweep.id);
      sweep.exists = true;
    } catch (const StoreError& error) {
      sweep.is_refused = error.kind() != StoreError::Kind::kUnknown;
    }
  }

  Task<> use(Session& session, Known& sweep, size_t choice) {
    const Known before = sweep;
    const uint32_t row = 1 + below(sweep.toy.rows);
    if (choice == 2) {
      sweep.may_be_cancelled = true;
      const JobStatus status = co_await session.cancel(sweep.id);
      EXPECT_TRUE(is_finished(status.state()));
      sweep.is_finished = true;
    } else if (choice == 3) {
      sweep.cancelling.insert(row);
      co_await session.cancel(row_id(sweep.id, row));
    } else if (choice == 4 && sweep.is_finished && !std::exchange(sweep.may_be_deleted, true)) {
      co_await session.remove(sweep.id);
      sweep.is_deleted = true;
    } else if (choice < 9 && sweep.exists && !std::exchange(sweep.is_holding, true)) {
      const bool is_held = choice == 5;
      sweep.is_held.reset();
      ++sweep.holds;
      const bool has_changed = co_await succeeds(hold(session, sweep.id, is_held));
      sweep.is_holding = false;
      if (!has_changed) co_return;
      sweep.is_held = is_held;
    } else if (choice < 15) {
      co_await read(session, sweep);
    } else if (choice < 25) {
      const JobState state = (co_await session.status(row_id(sweep.id, row))).state();
      note(sweep, before, row, state);
      if (before.is_held && before.holds == sweep.holds && !is_finished(state)) {
        EXPECT_EQ(state == HELD, *before.is_held);
      }
    } else {
      const JobStatus status = co_await session.status(sweep.id);
      EXPECT_TRUE(!before.is_finished || is_finished(status.state()));
      EXPECT_GE(status.rows().saved(), before.saved.size());
      sweep.is_finished = sweep.is_finished || is_finished(status.state());
      for (uint32_t each = 1; status.state() == SAVED && each <= sweep.toy.rows; ++each)
        sweep.saved.insert(each);
    }
    EXPECT_FALSE(before.is_deleted || before.is_refused);
    sweep.exists = true;
  }

  static Task<> hold(Session& session, Hash id, bool is_held) { co_await session.ask(hold_of(id, is_held)); }

  static Task<> read(Session& session, Known& sweep) {
    const Known before = sweep;
    const std::vector<JobState> states = co_await sweep.toy.read(session, sweep.id);
    for (uint32_t row = 1; row <= states.size(); ++row) note(sweep, before, row, states[row - 1]);
  }

  static void note(Known& sweep, const Known& before, uint32_t row, JobState state) {
    if (state == SAVED) sweep.saved.insert(row);
    ASSERT_TRUE(state == SAVED || !before.saved.contains(row)) << "row " << row << " was saved";
    ASSERT_TRUE(is_finished(state) || !before.is_finished) << "row " << row << " goes on";
    ASSERT_TRUE(state != CANCELLED || sweep.may_be_cancelled || sweep.cancelling.contains(row)) << row;
    ASSERT_TRUE(state != FAILED || sweep.toy.failing.contains(row)) << "row " << row << " failed";
  }

  std::list<Known> sweeps_;
  size_t working_ = 0;
  bool is_stopping_ = false;
  World world_;
  Nemesis nemesis_;
};

TEST(Chaos, ThePromisesHoldForSweeps) {
  size_t seen = 0;
  for (const uint64_t seed : chaos_seeds(12)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_NO_THROW(seen += SweepChaos(seed).run());
  }
  EXPECT_GT(seen, 0);
}

TEST(Chaos, ThePromisesHoldForSweepsInSeveralLanes) {
  size_t seen = 0;
  for (const uint64_t seed : chaos_seeds(6)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_NO_THROW(seen += SweepChaos(seed, 4).run());
  }
  EXPECT_GT(seen, 0);
}

}  // namespace
}  // namespace lazuli::store
