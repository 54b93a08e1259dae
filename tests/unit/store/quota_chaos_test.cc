// Users with quotas submit, hold, cancel and delete jobs, sweeps and pipelines, beside a replica that stays
// behind. No final state may change, and every failure must have had its reason: see Note [Final steps].
#include <gtest/gtest.h>

#include <list>

#include "unit/store/chaos.h"
#include "unit/store/data_world.h"
#include "unit/store/nemesis.h"
#include "unit/store/toy_sweep.h"

namespace lazuli::store {
namespace {

// A user's jobs fit the quota together, and their table alone does not.
constexpr size_t kQuotaBytes = 400'000;
constexpr size_t kTableBytes = 450'000;
constexpr size_t kMostJobs = 4;

struct Reached {
  size_t saved = 0;
  size_t failed_sweeps = 0;
  size_t failed_for_quota = 0;
  size_t stages = 0;
};

class QuotaChaos {
 public:
  QuotaChaos(uint64_t seed, Reached& reached) : reached_(reached), world_(seed), nemesis_(world_) {}

  void run(bool has_nemesis) {
    for (const std::string name : {"ada", "bob", "eve"}) {
      users_.push_back({world_.connect(world_.add_user(name)), world_.connect()});
      ++working_;
      world_.spawn(users_.back().own, work(users_.back()));
    }
    tap_requests(world_, [this](const net::Address& to, const net::Message& message, const Request& request) {
      if (!behind_) return true;
      const net::Address& behind = world_.store.addresses().at(*behind_);
      return message.from.address == behind ? !is_usual_merge(request) : to != behind || !request.has_write();
    });
    behind_ = below(kReplicas);
    for (const Time end = world_.network.now() + 8s; world_.network.now() < end;)
      world_.network.run_for(has_nemesis ? nemesis_.strike() : 1s);
    behind_.reset();
    nemesis_.heal_all();
    is_stopping_ = true;
    ASSERT_TRUE(world_.network.run_until([this] { return working_ == 0; }, world_.network.now() + 5min));
    for (User& user : users_) {
      for (Job& job : user.jobs) {
        ask(world_, hold_of(job.id, false));
        const Job before = job;
        note(job, before, world_.wait(job.id));
      }
    }
    world_.network.run_for(2s);
    for (const auto& [index, node] : world_.nodes) EXPECT_EQ(node->roots(), 0);
  }

 private:
  struct Job {
    Hash id;
    bool has_failing_row = false;
    bool may_lack_source = false;
    // At some moment since its submission began, no acknowledged request had left its user within the quota.
    bool may_have_been_over = false;
    bool may_be_cancelled = false;
    std::optional<JobState> end;
    std::optional<Hash> source;
  };
  // One task makes all of a user's requests, and repeats each change until it is acknowledged.
  struct User {
    World::User own;
    World::User operators;
    bool may_have_quota = false;
    bool may_have_table = false;
    std::list<Job> jobs;
  };

  size_t below(size_t bound) { return world_.network.random()() % bound; }

  template <typename T>
  static Task<> ignoring(Task<T> task) {
    co_await task;
  }

  Task<> as_operator(User& user, Request request) {
    for (bool is_done = false; !is_done;) {
      const auto answer = std::make_shared<std::optional<bool>>();
      world_.spawn(user.operators, [](Session& session, Request sent, auto told) -> Task<> {
        *told = co_await succeeds(ignoring(session.ask(std::move(sent))));
      }(*user.operators.session, request, answer));
      while (!*answer) co_await user.own.session->executor().sleep(5ms);
      is_done = answer->value();
    }
  }

  static void note_limits(User& user) {
    for (Job& job : user.jobs)
      job.may_have_been_over |= !job.end && user.may_have_quota && user.may_have_table;
  }

  Task<> change_quota(User& user) {
    const bool has_quota = !std::exchange(user.may_have_quota, true);
    note_limits(user);
    co_await as_operator(user,
                         quota_of(user.own.name, has_quota ? std::optional(kQuotaBytes) : std::nullopt));
    user.may_have_quota = has_quota;
  }

  // A put that is refused for the quota must fail nothing.
  Task<> change_table(User& user) {
    Session& session = *user.own.session;
    if (user.may_have_table) {
      while (!co_await succeeds(ignoring(session.remove_data("table", 0))))
        co_await session.executor().sleep(20ms);
      user.may_have_table = false;
      co_return;
    }
    try {
      co_await session.put(new_data("table", toy_bytes(user.own.name, kTableBytes)));
      user.may_have_table = true;
    } catch (const StoreError& error) {
      user.may_have_table = error.worth_retrying() || !error.says("has a quota");
    }
    note_limits(user);
  }

  Task<> submit(User& user) {
    Job job{.may_have_been_over = user.may_have_quota && user.may_have_table};
    const Toy toy{.output_bytes = kMaxTailBytes + 1, .run_ms = static_cast<int>(below(600))};
    Submission submission = toy.submission();
    if (below(2) == 0) {
      ToySweep sweep{.rows = 3, .run_ms = toy.run_ms, .common = {}, .with_chunks = {1}};
      job.has_failing_row = below(2) == 0;
      if (job.has_failing_row) sweep.failing = {2};
      submission = sweep.submission();
    }
    if (below(2) == 0 && !user.jobs.empty() && !is_sweep(user.jobs.back().id)) {
      job.source = user.jobs.back().id;
      submission.feeds.emplace_back().set_name("source");
      submission.feeds.back().set_job(bytes_of(*job.source));
    }
    submission.key = std::to_string(++keys_);
    // A job that nobody knows of would count against the quota.
    for (bool may_exist = true; may_exist;) {
      try {
        job.id = co_await user.own.session->submit(submission, user.own.name);
        user.jobs.push_back(job);
        co_return;
      } catch (const StoreError& error) {
        may_exist = error.worth_retrying();
      }
    }
  }

  void note(Job& job, const Job& before, const JobStatus& status) {
    SCOPED_TRACE(status.error());
    const JobState state = status.state();
    // A result wins over a cancellation that races with it, and a sweep then ends as its rows do.
    EXPECT_TRUE(!before.end || state == before.end || (before.end == CANCELLED && is_finished(state)))
        << "it had ended as " << state_name(before.end.value_or(QUEUED));
    EXPECT_TRUE(state != CANCELLED || job.may_be_cancelled);
    const std::string_view kind = state == FAILED ? failure_kind(status) : "";
    EXPECT_TRUE(kind != "quota" || job.may_have_been_over);
    EXPECT_TRUE(kind != "dependency" || may_lack_source(job));
    EXPECT_TRUE(kind != "error" || job.has_failing_row);
    // A row can fail for the quota by itself.
    const bool has_own_reasons =
        status.has_rows() ? status.rows().failed() <= (job.has_failing_row ? 1 : 0) : kind.empty();
    EXPECT_TRUE(has_own_reasons || kind == "quota" || kind == "dependency" ||
                (status.has_rows() && job.may_have_been_over));
    if (!is_finished(state) || std::exchange(job.end, state)) return;
    reached_.saved += state == SAVED ? 1 : 0;
    reached_.stages += state == SAVED && job.source ? 1 : 0;
    reached_.failed_sweeps += kind == "error" ? 1 : 0;
    reached_.failed_for_quota += kind == "quota" ? 1 : 0;
  }

  static bool is_in_doubt(const Job& job) {
    return job.may_be_cancelled || job.may_have_been_over || job.may_lack_source;
  }

  bool may_lack_source(const Job& job) {
    for (const User& user : users_) {
      const auto source = std::ranges::find(user.jobs, job.source, &Job::id);
      if (source != user.jobs.end()) return is_in_doubt(*source) || may_lack_source(*source);
    }
    return job.may_lack_source;
  }

  Task<> remove_oldest(User& user) {
    Session& session = *user.own.session;
    const Job& oldest = user.jobs.front();
    for (Job& job : user.jobs) {
      if (job.source == oldest.id) job.may_lack_source = is_in_doubt(oldest);
    }
    for (bool is_there = true; is_there;) {
      try {
        co_await session.remove(oldest.id);
        is_there = false;
      } catch (const StoreError& error) {
        is_there = error.worth_retrying();
        EXPECT_TRUE(is_there || error.what() == deleted_job_message(oldest.id)) << error.what();
      }
    }
    user.jobs.pop_front();
  }

  Task<> use_a_job(User& user) {
    Session& session = *user.own.session;
    Job& job = *std::next(user.jobs.begin(), static_cast<int>(below(user.jobs.size())));
    const Job before = job;
    const size_t choice = below(10);
    if (choice == 0 || (choice == 1 && job.end)) {
      job.may_be_cancelled = true;
      note(job, before, co_await session.cancel(job.id));
    } else if (choice < 4) {
      co_await session.ask(hold_of(job.id, choice == 2));
    } else if (choice < 6) {
      const JobList list = co_await session.list();
      const auto listed = std::ranges::find(list.jobs, job.id.view(), &JobStatus::id);
      EXPECT_TRUE(listed != list.jobs.end() || !list.complete);
      if (listed != list.jobs.end()) note(job, before, *listed);
    } else {
      note(job, before, co_await session.status(job.id));
    }
  }

  Task<> work(User& user) {
    while (!is_stopping_) {
      const size_t choice = below(12);
      if (choice == 0) {
        co_await change_quota(user);
      } else if (choice == 1) {
        co_await change_table(user);
      } else if (user.jobs.empty() || (choice < 5 && user.jobs.size() < kMostJobs)) {
        co_await submit(user);
      } else if (choice < 5 && user.jobs.front().end) {
        co_await remove_oldest(user);
      } else {
        co_await succeeds(use_a_job(user));
      }
      co_await user.own.session->executor().sleep(Duration(below(Duration(60ms).count())));
    }
    --working_;
  }

  Reached& reached_;
  std::list<User> users_;
  std::optional<size_t> behind_;
  size_t keys_ = 0;
  size_t working_ = 0;
  bool is_stopping_ = false;
  DataWorld world_;
  Nemesis nemesis_;
};

TEST(Chaos, FinalStatesStayAndFailuresHaveTheirReasons) {
  Reached reached;
  for (const uint64_t seed : chaos_seeds(8)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    EXPECT_NO_THROW(QuotaChaos(seed, reached).run(seed % 2 == 0));
  }
  EXPECT_GT(reached.saved, 0);
  EXPECT_GT(reached.stages, 0);
  EXPECT_GT(reached.failed_sweeps, 0);
  EXPECT_GT(reached.failed_for_quota, 0);
}

}  // namespace
}  // namespace lazuli::store
