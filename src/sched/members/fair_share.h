// Shares one node's time equally between users, and a user's time equally between that user's jobs. Whoever
// has had least goes next. Not thread-safe.
//
// A user's time costs less by their weight. Of a user's jobs, only those of the highest priority take part.
//
// Time not used is kept as credit up to a small bound, so a short job runs at once, but nobody can save up. A
// user whose other jobs have spent that may borrow a little for a new job, and those jobs pay it back. What
// a user's new jobs run on credit is owed to the older ones, so a stream of short jobs gets only its share.
//
// A user who has work on few nodes would get far less of the cluster than one who has work on all. So beyond
// the credit, their time here costs only that part, until they get as much of this node as all the others
// together.
#pragma once

#include <absl/numeric/int128.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/time.h"

namespace lazuli::sched {

class FairShare {
 public:
  using JobKey = absl::uint128;

  // A job that outlasts it slows to an equal share, so it is well above the time of a job that feels instant.
  static constexpr Duration kCredit = 400ms;
  // Of one evaluator's time, for a job's first second at its root. Other nodes, which may be many, lend a
  // part.
  static constexpr Duration kLoan = 300ms;
  static constexpr int kLoanParts = 6;
  static constexpr Duration kYouth = 1s;
  // A job keeps the node until it is this far ahead of another, so that its nursery stays in the cache.
  static constexpr Duration kLead = 8ms;
  // The same, against another row of its sweep. Nobody waits for one row, and each turn leaves a core idle
  // for a moment.
  static constexpr Duration kLeadOfRow = 1s;

  explicit FairShare(size_t evaluators = 1) : loan_(kLoan / evaluators) {}

  // `sweep` is the same for the rows of one, and 0 for other jobs.
  void add(JobKey job, const std::string& user, int priority = 0, uint64_t sweep = 0);
  void remove(JobKey job);
  // Other users have 1.
  void set_weights(std::map<std::string, double> weights);
  // For a job whose root is here: the part of the cluster's nodes on which the job's user has work.
  void set_breadth(JobKey job, double breadth) { jobs_.at(job).breadth = breadth; }

  // For an evaluator that last ran `current`. These two pass over jobs that have been removed.
  std::optional<JobKey> choose(std::span<const JobKey> ready, std::optional<JobKey> current);
  // Time on the whole node.
  void charge(JobKey job, Duration time);

 private:
  struct User {
    Duration used{};
    Duration job_floor{};  // At least what the job that last ran had had.
    size_t jobs = 0;
    Duration arrived{};       // When they last came to have a job here, as a value of charged_.
    uint64_t last_ready = 0;  // The number of a choice.
    Duration least_used{};    // By a job that was ready then.
    int64_t new_jobs = 0;     // Those that were ready when charged_ was `counted`.
    Duration counted = Duration::min();
    double weight = 1;
    int top_priority = 0;  // Of the jobs that were ready at `last_ready`.
  };
  struct Job {
    User* user = nullptr;
    Duration used{};
    Duration added{};  // A value of charged_.
    std::optional<double> breadth;
    Duration had{};  // It is new while this is less than the credit.
    Duration counted = Duration::min();
    int priority = 0;
    uint64_t sweep = 0;
  };

  [[nodiscard]] double weight_of(const std::string& user) const;
  void note_ready(Job& job);
  // What its user has had, less any loan.
  [[nodiscard]] Duration standing(const Job& job) const;
  // Whether none of its user's other jobs is owed a turn.
  [[nodiscard]] bool is_within_lead(const Job& job, std::span<const JobKey> ready) const;

  const Duration loan_;
  std::map<std::string, User> users_;
  std::map<JobKey, Job> jobs_;
  std::map<std::string, double> weights_;
  Duration user_floor_{};
  Duration charged_{};
  uint64_t choices_ = 0;
  int ready_users_ = 0;
};

}  // namespace lazuli::sched
