// Users put, attach, inherit, delete and sweep stored data, all at once, while faults strike.
#include <gtest/gtest.h>

#include <deque>

#include "unit/store/chaos.h"
#include "unit/store/nemesis.h"

namespace lazuli::store {
namespace {

constexpr const char* kName = "table";

class DataChaos {
 public:
  explicit DataChaos(uint64_t seed)
      : world_(seed, 3, Rule::kNone, {.stall_probability = seed % 2 == 0 ? 0.02 : 0, .stall = 100ms}),
        nemesis_(world_) {}

  void suffer(Faults faults) {
    for (; working_ < 5; ++working_) {
      const World::User user = world_.connect();
      world_.spawn(user, work(*user.session));
    }
    for (const Time end = world_.network.now() + 10s; world_.network.now() < end;)
      world_.network.run_for(faults == Faults::kOfMemory ? nemesis_.strike_memory() : nemesis_.strike());
    nemesis_.heal_all();
    is_stopping_ = true;
    ASSERT_TRUE(world_.network.run_until([this] { return working_ == 0; }, world_.network.now() + 2min));
    world_.network.run_for(5s);
  }

  // A sweep may still make jobs of submissions whose outcomes were unknown.
  void check_what_is_left() {
    const World::User user = world_.connect();
    world_.run(user, user.session->sweep_uploads({}));
    for (const JobStatus& status : world_.run(user, user.session->list()).jobs)
      jobs_.at(std::stoul(status.key())).id = Hash::from_bytes(status.id());
    for (const Job& job : jobs_) {
      EXPECT_FALSE(job.id && job.is_refused) << "a refused job exists";
      if (job.id && !job.is_going) world_.run(user, read(*user.session, *job.version));
    }
    for (const Version& version : versions_) {
      if (!version.is_going) world_.run(user, find_and_read(*user.session, version));
    }
  }

  [[nodiscard]] size_t heirs() const { return heirs_; }

 private:
  struct Version {
    DataVersion data;
    std::string bytes;
    bool is_going = false;  // Its deletion has been asked for.
    bool is_deleted = false;
  };
  struct Job {
    Version* version = nullptr;
    std::optional<Hash> id;  // Once it is known to exist.
    bool is_refused = false;
    bool can_be_resumed = false;
    bool is_going = false;
  };

  size_t below(size_t bound) { return world_.network.random()() % bound; }
  template <typename T>
  T& recent(std::deque<T>& all) {
    return all[all.size() - 1 - below(std::min<size_t>(all.size(), 3))];
  }
  static void expect_no_denial(const StoreError& error, bool is_excused) {
    EXPECT_TRUE(is_excused || error.kind() != StoreError::Kind::kRejected) << error.what();
  }

  Task<> work(Session& session) {
    while (!is_stopping_) {
      co_await succeeds(act(session));
      co_await session.executor().sleep(Duration(below(Duration(60ms).count())));
    }
    --working_;
  }

  Task<> act(Session& session) {
    const size_t choice = below(12);
    if (choice < 2 || versions_.empty()) return put(session);
    if (choice < 4 || jobs_.empty()) return submit(session, recent(versions_));
    if (choice < 6) return resume(session, recent(jobs_));
    if (choice < 8) return remove(session, recent(versions_));
    if (choice < 11) return read_and_remove(session, recent(jobs_));
    return session.sweep_uploads({});
  }

  Task<> put(Session& session) {
    const Toy source{.input = toy_bytes(std::to_string(++puts_), below(4) == 0 ? kMaxTailBytes + 1 : 64)};
    const uint64_t earlier = newest_;
    NewData wanted{.name = kName, .read = source.submission().read_input};
    const DataVersion data = co_await session.put(std::move(wanted));
    EXPECT_GT(data.version(), earlier);
    newest_ = std::max(newest_, data.version());
    versions_.push_back({data, source.input});
  }

  static Task<> read(Session& session, const Version& version) {
    std::string bytes;
    co_await session.read_data(version.data, std::nullopt, [&](std::string_view piece) { bytes += piece; });
    EXPECT_TRUE(bytes == version.bytes);
  }

  static Task<> find_and_read(Session& session, const Version& version) {
    const DataVersion found = co_await session.find_data(kName, version.data.version(), "");
    EXPECT_EQ(found.folder(), version.data.folder());
    co_await read(session, version);
  }

  static Task<> remove(Session& session, Version& version) {
    try {
      co_await find_and_read(session, version);
    } catch (const StoreError& error) {
      expect_no_denial(error, version.is_going);
    }
    Request request;
    *request.mutable_data()->mutable_remove() = version.data;
    version.is_going = true;
    co_await session.ask(request);
    version.is_deleted = true;
  }

  Task<> submit(Session& session, Version& version) {
    Submission submission = Toy{.text = "forever", .key = std::to_string(jobs_.size())}.submission();
    submission.data[kName] = version.data.version();
    Job& job = jobs_.emplace_back(&version);
    const bool was_deleted = version.is_deleted;
    try {
      job.id = co_await session.submit(std::move(submission), "");
    } catch (const StoreError& error) {
      job.is_refused = error.kind() != StoreError::Kind::kUnknown;
      co_return expect_no_denial(error, version.is_going);
    }
    EXPECT_FALSE(was_deleted) << "deleted data was attached";
    const bool has_snapshot = co_await succeeds(commit_snapshot(session, *job.id));
    co_await session.cancel(*job.id);
    job.can_be_resumed = has_snapshot;
  }

  static Task<> commit_snapshot(Session& session, Hash job) {
    constexpr uint64_t kLateAttempt = 1000;
    Request request;
    request.mutable_snapshot()->set_job(bytes_of(job));
    SnapshotSlot& slot = *request.mutable_snapshot()->mutable_commit();
    slot.set_rank(kLateAttempt << 32);
    slot.mutable_snapshot()->set_folder(request.snapshot().job());
    co_await session.ask(request);
  }

  Task<> resume(Session& session, const Job& old) {
    if (!old.can_be_resumed) co_return;
    const std::string key = std::to_string(jobs_.size());
    Job& heir = jobs_.emplace_back(old.version);
    try {
      heir.id = co_await session.resume(old.id.value(), {}, key);
    } catch (const StoreError& error) {
      heir.is_refused = error.kind() != StoreError::Kind::kUnknown;
      co_return expect_no_denial(error, old.is_going);
    }
    ++heirs_;
    co_await session.cancel(*heir.id);
    heir.can_be_resumed = true;
  }

  static Task<> read_and_remove(Session& session, Job& job) {
    if (!job.id) co_return;
    try {
      co_await read(session, *job.version);
    } catch (const StoreError& error) {
      expect_no_denial(error, job.is_going);
    }
    job.is_going = true;
    co_await session.remove(*job.id);
  }

  std::deque<Version> versions_;
  std::deque<Job> jobs_;
  uint64_t newest_ = 0;
  size_t puts_ = 0;
  size_t heirs_ = 0;
  size_t working_ = 0;
  bool is_stopping_ = false;
  World world_;
  Nemesis nemesis_;
};

TEST(Chaos, DataStaysForAsLongAsItsNameOrAJobHasIt) {
  size_t heirs = 0;
  for (const uint64_t seed : chaos_seeds(18)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    DataChaos chaos(seed);
    chaos.suffer(seed % 3 == 0 ? Faults::kOfMemory : Faults::kOfAllKinds);
    EXPECT_EQ(exit_of([&] { chaos.check_what_is_left(); }), "0");
    heirs += chaos.heirs();
  }
  fmt::print("{} jobs were resumed\n", heirs);
  EXPECT_GT(heirs, 0);
}

TEST(Chaos, ASnapshotIsNotDeniedBesideAFullDisk) { DataChaos(4020023).suffer(Faults::kOfAllKinds); }

TEST(Chaos, ARetriedResumeIsNotAcknowledgedWithoutItsSnapshot) {
  DataChaos(300108).suffer(Faults::kOfMemory);
}

}  // namespace
}  // namespace lazuli::store
