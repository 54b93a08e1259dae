#include "unit/store/chaos.h"

#include <cstdlib>
#include <list>

#include "unit/store/nemesis.h"

namespace lazuli::store {
namespace {

constexpr Duration kFaultsFor = 10s;
constexpr size_t kUsers = 4;
// One is revoked after another while the faults last.
constexpr size_t kGuests = 32;

uint64_t setting(const char* name, uint64_t otherwise) {
  const char* value = std::getenv(name);
  return value == nullptr ? otherwise : std::stoull(value);
}

net::SimOptions network_for(uint64_t seed) {
  return {.stall_probability = seed % 2 == 0 ? 0.02 : 0, .stall = 100ms};
}

class Chaos {
 public:
  Chaos(uint64_t seed, Rule broken, Faults faults)
      : faults_(faults), world_(seed, 3, broken, network_for(seed)), nemesis_(world_) {}

  ChaosReport run() {
    try {
      suffer();
      if (report_.violation.empty()) settle();
    } catch (const Error& error) {
      require(false, error.what());
    }
    report_.disks_lost = nemesis_.disks_lost();
    report_.fingerprint = world_.network.fingerprint();
    return report_;
  }

 private:
  // What users have been told of a job. Each flag, once set, binds every later answer.
  struct Job {
    Toy toy;
    Hash id;
    bool exists = false;
    bool refused = false;
    bool saved = false;
    bool cancelling = false;
    bool cancelled = false;
    bool deleting = false;
    bool deleted = false;
  };
  struct Module {
    std::string owner;
    uint64_t version = 0;
    std::map<uint64_t, std::string> texts;
  };

  size_t below(size_t bound) { return world_.network.random()() % bound; }
  void require(bool holds, std::string_view violation) {
    if (!holds && report_.violation.empty()) report_.violation = violation;
  }

  Duration strike() {
    if (faults_ == Faults::kOfHeirs) return nemesis_.strike_heirs();
    return faults_ == Faults::kOfMemory ? nemesis_.strike_memory() : nemesis_.strike();
  }

  void suffer() {
    invite_guests();
    for (size_t user = 0; user < kUsers; ++user) {
      const World::User connected = world_.connect();
      ++working_;
      world_.spawn(connected, work(*connected.session, fmt::format("user{}", user)));
    }
    const Time end = world_.network.now() + kFaultsFor;
    for (; world_.network.now() < end && report_.violation.empty(); ++report_.faults) {
      world_.network.run_for(strike());
      for (const Job& job : jobs_) check_copies(job);
    }
    nemesis_.heal_all();
    stopping_ = true;
  }

  void invite_guests() {
    std::vector<World::User> guests;
    for (size_t guest = 0; guest < kGuests; ++guest) {
      Request request;
      request.mutable_add_user()->set_name(fmt::format("guest{}", guest));
      const User user = world_.run(world_.admin(), world_.admin().session->ask(request)).users(0);
      guests.push_back(world_.connect({user.name(), user.serial()}));
    }
    const World::User host = world_.connect();
    ++working_;
    world_.spawn(host, revoke(*host.session, guests));
  }

  Task<> revoke(Session& session, std::vector<World::User> guests) {
    for (; !guests.empty() && !stopping_; guests.pop_back()) {
      co_await session.executor().sleep(Duration(below(Duration(kFaultsFor / kGuests * 2).count())));
      Request request;
      (below(2) == 0 ? request.mutable_revoke_user() : request.mutable_add_user())
          ->set_name(guests.back().name);
      try {
        co_await session.ask(request);
        ++working_;
        world_.spawn(guests.back(), trespass(*guests.back().session));
      } catch (const StoreError& error) {
        require(error.worth_retrying(), fmt::format("a user was denied: {}", error.what()));
      }
    }
    --working_;
  }

  Task<> trespass(Session& session) {
    Request request;
    request.mutable_read_clocks();
    for (int tries = 0; tries < 8; ++tries) {
      try {
        co_await session.ask(request);
        require(false, "a revoked credential was admitted");
      } catch (const StoreError& error) {
        require(error.exit_code() == 69, fmt::format("a revoked credential was answered: {}", error.what()));
      }
      co_await session.executor().sleep(Duration(below(Duration(200ms).count())));
    }
    --working_;
  }

  void settle() {
    net::SimNetwork& network = world_.network;
    require(network.run_until([this] { return working_ == 0; }, network.now() + 2min), "a request hangs");
    network.run_for(5s);
    for (Job& job : jobs_) {
      if (job.refused) require(!world_.log.starts.contains(job.id), "a refused job ran");
      if (job.deleted)
        require(says(exit_of([&] { world_.status(job.id); }), "deleted"), "a deletion was lost");
      if (job.exists && !job.deleting) check_end(job);
    }
    // Starting again makes each replica scrub its disk.
    for (size_t replica = 0; replica < kReplicas; ++replica) {
      world_.store.kill(replica);
      world_.store.start(replica);
      network.run_for(4s);
    }
    for (size_t replica = 0; replica < kReplicas; ++replica) {
      require(all_intact(world_.store.disk(replica).table()), "damage was never mended");
      require(contents(replica) == contents(0), "the replicas never came to agree");
    }
    for (const auto& [index, node] : world_.nodes) require(node->roots() == 0, "a root was never stopped");
  }

  void check_end(const Job& job) {
    const JobStatus status = world_.wait(job.id);
    if (status.state() == SAVED) return require(world_.result(job.id) == job.toy.output(), "a wrong result");
    require(!job.saved, "a saved result was lost");
    if (status.state() == CANCELLED) return require(job.cancelling, "a job was cancelled by nobody");
    require(world_.log.starts[job.id] >= 10, "a job failed: " + status.error());
  }

  std::map<std::string, std::string> contents(size_t replica) {
    std::map<std::string, std::string> checksums;
    for (const Record& summary : world_.store.disk(replica).table().scan("", "", Ledger::kEveryRecord)) {
      checksums[summary.key()] = summary.checksum();
    }
    return checksums;
  }

  // Looks at the disks themselves, and so finds a missing copy before a second fault makes it matter.
  void check_copies(const Job& job) {
    const auto at_majority = [&](Kind kind, uint64_t rank) {
      size_t copies = 0;
      for (size_t replica = 0; replica < kReplicas; ++replica) {
        const auto summary = world_.store.disk(replica).table().summary(key_of(kind, job.id));
        if (summary && summary->rank() >= rank) ++copies;
      }
      return copies >= kMajority || (copies == 1 && nemesis_.has_amnesiac());
    };
    if (job.deleted) require(at_majority(Kind::kTombstone, 0), "a deletion is not at a majority");
    if (job.deleting) return;
    if (job.exists) require(at_majority(Kind::kJob, 0), "an acknowledged job is not at a majority");
    if (job.saved)
      require(at_majority(Kind::kOutcome, Outcome::SAVED), "a saved result is not at a majority");
  }

  Task<> work(Session& session, std::string user) {
    while (!stopping_) {
      const size_t choice = below(12);
      if (choice < 3 || jobs_.empty()) {
        co_await submit(session);
      } else if (choice < 9) {
        const size_t age = below(2) == 0 ? below(jobs_.size()) : below(std::min<size_t>(jobs_.size(), 3));
        co_await inspect(session, *std::next(jobs_.rbegin(), static_cast<int>(age)), choice == 8);
      } else if (choice == 9) {
        co_await succeeds(push(session, user));
      } else if (choice == 10 || deleted_.empty()) {
        co_await succeeds(remove(session, *std::next(jobs_.begin(), static_cast<int>(below(jobs_.size())))));
      } else {
        co_await succeeds(look_for(
            session, *deleted_.rbegin()[static_cast<int>(below(std::min<size_t>(deleted_.size(), 3)))]));
      }
      co_await session.executor().sleep(Duration(below(Duration(60ms).count())));
    }
    --working_;
  }

  Task<> submit(Session& session) {
    Job& job = jobs_.emplace_back();
    job.toy = {.text = "input", .run_ms = static_cast<int>(below(below(4) == 0 ? 2000 : 20))};
    if (below(16) == 0) job.toy.text.resize(kMaxTailBytes, ' ');
    job.toy.key = std::to_string(jobs_.size());
    job.toy.input = toy_bytes(job.toy.key, below(8) == 0 ? kMaxTailBytes + 1 : 8);
    job.toy.output_bytes = below(8) == 0 ? kMaxTailBytes : 8;
    job.id = id_of(job.toy);
    try {
      const Hash id = co_await session.submit(job.toy.submission(), "");
      require(id == job.id, "a job has an unexpected id");
      job.exists = true;
      check_copies(job);
      ++report_.acknowledged;
    } catch (const StoreError& error) {
      job.refused = error.kind() != StoreError::Kind::kUnknown;
      ++(job.refused ? report_.refused : report_.unknown);
    }
  }

  Task<> remove(Session& session, Job& job) {
    if (!job.saved || job.deleting) co_return;
    job.deleting = true;
    co_await session.remove(job.id);
    job.deleted = true;
    deleted_.push_back(&job);
    check_copies(job);
  }

  // Each way must throw, or leave the job out.
  Task<> look_for(Session& session, const Job& job) {
    const size_t way = below(4);
    bool is_shown = true;
    if (way == 0) {
      is_shown = !(co_await session.list({.key = job.toy.key})).jobs.empty();
    } else if (way == 1) {
      co_await session.submit(job.toy.submission(), "");
    } else if (way == 2) {
      co_await session.status(job.id);
    } else {
      Request request;
      request.mutable_get_result()->set_job(bytes_of(job.id));
      co_await session.ask(request);
    }
    require(!is_shown, "a deleted job came back");
  }

  static Hash id_of(const Toy& toy) {
    const Submission submission = toy.submission();
    Commit commit;
    *commit.mutable_program() = submission.program;
    commit.mutable_arguments()->Assign(submission.arguments.begin(), submission.arguments.end());
    commit.set_key(toy.key);
    if (toy.input.size() > kMaxTailBytes) {
      commit.mutable_input()->add_chunks(bytes_of(Hash::of(toy.input)));
    } else {
      commit.mutable_input()->set_tail(toy.input);
    }
    return job_id(kOperator, commit);
  }

  Task<> inspect(Session& session, Job& job, bool cancel) {
    const Job before = job;
    job.cancelling = job.cancelling || cancel;
    try {
      const JobState state = (co_await (cancel ? session.cancel(job.id) : session.status(job.id))).state();
      require(!before.refused, "a refused job exists");
      require(!before.deleted, "a deleted job came back");
      require(!before.saved || state == SAVED, "a saved result was denied");
      require(!(before.cancelled || cancel) || is_finished(state), "a cancelled job is unfinished");
      job.exists = true;
      job.saved = job.saved || state == SAVED;
      job.cancelled = job.cancelled || state == CANCELLED;
      check_copies(job);
      if (state != SAVED) co_return;
      std::string bytes;
      co_await session.result(job.id, [&](std::string_view piece) { bytes += piece; });
      require(bytes == job.toy.output(), "a wrong result");
    } catch (const StoreError& error) {
      require(
          error.worth_retrying() || job.deleting || (!before.exists && says(error.what(), "there is no job")),
          fmt::format("an acknowledged job was denied: {}", error.what()));
    }
  }

  // All users push the same new name at the same moment, so that they race to own it.
  Task<> push(Session& session, const std::string& user) {
    constexpr Duration kRaceInterval = 500ms;
    const Duration now = session.executor().now().time_since_epoch();
    co_await session.executor().sleep(kRaceInterval - now % kRaceInterval);
    Source source;
    source.set_module(fmt::format("M{}", now / kRaceInterval / 2));
    source.set_text(std::to_string(now / kRaceInterval));
    Module& module = modules_[source.module()];
    const uint64_t earlier = module.version;
    const ModuleVersion pushed = co_await push_one(session, source, user);
    require(module.owner.empty() || module.owner == user, "a module has two owners");
    require(pushed.version() >= earlier, "a module's version went back");
    module.owner = user;
    module.version = std::max(module.version, pushed.version());
    require(module.texts.emplace(pushed.version(), source.text()).first->second == source.text(),
            "a module's version has two texts");
  }

  const Faults faults_;
  ChaosReport report_;
  std::list<Job> jobs_;
  std::vector<const Job*> deleted_;
  std::map<std::string, Module> modules_;
  size_t working_ = 0;
  bool stopping_ = false;
  World world_;
  Nemesis nemesis_;
};

}  // namespace

std::ranges::iota_view<uint64_t, uint64_t> chaos_seeds(uint64_t usual_count) {
  const uint64_t first = setting("LAZULI_STORE_FIRST_SEED", 1);
  return std::views::iota(first, first + setting("LAZULI_STORE_SEEDS", usual_count));
}

ChaosReport run_chaos(uint64_t seed, Rule broken, Faults faults) { return Chaos(seed, broken, faults).run(); }

}  // namespace lazuli::store
