// store_load CLUSTER USERS SECONDS: each user submits a trivial job and reads its result, over and over, on a
// new connection each time. Prints the times from submit to saved result. run.py drives it.
#include <algorithm>
#include <mutex>
#include <thread>
#include <vector>

#include "store/client.h"

namespace lazuli::store {
namespace {

struct Tally {
  std::mutex mutex;
  std::vector<double> times_ms;
  size_t failures = 0;
};

void run_one_job(const net::ClusterConfig& config, const std::string& user) {
  Submission submission{.user = user};
  Source& main = *submission.program.add_sources();
  main.set_module("Main");
  main.set_file_name("Main.hs");
  main.set_text("main = print (6 * 7 :: Int)\n");
  Client client(config);
  const Hash job = client.submit(submission);
  client.wait(job);
  std::string result;
  client.result(job, client.saved(job), [&](std::string_view bytes) { result += bytes; });
  LAZULI_CHECK(result == "42\n");
}

void work(const net::ClusterConfig& config, const std::string& user, Time end, Tally& tally) {
  for (Time start = now(); start < end; start = now()) {
    try {
      run_one_job(config, user);
      const std::scoped_lock lock(tally.mutex);
      tally.times_ms.push_back(1000 * seconds(now() - start));
    } catch (const StoreError& error) {
      fmt::print(stderr, "{}\n", error.what());
      const std::scoped_lock lock(tally.mutex);
      ++tally.failures;
    }
  }
}

void measure(const net::ClusterConfig& config, int user_count, std::chrono::seconds duration) {
  run_one_job(config, "");
  Tally tally;
  std::vector<std::jthread> users;
  users.reserve(user_count);
  for (int user = 0; user < user_count; ++user) {
    users.emplace_back([&, user] { work(config, fmt::format("user{}", user), now() + duration, tally); });
  }
  users.clear();
  std::vector<double>& times = tally.times_ms;
  std::ranges::sort(times);
  fmt::print("{} jobs, {} failed; median {:.1f} ms, 99% {:.1f} ms, slowest {:.1f} ms\n", times.size(),
             tally.failures, times.at(times.size() / 2), times.at(times.size() * 99 / 100), times.back());
}

}  // namespace
}  // namespace lazuli::store

int main(int count, char** words) try {
  if (count != 4) throw lazuli::Error("usage: store_load CLUSTER USERS SECONDS");
  lazuli::store::measure(lazuli::net::ClusterConfig::load(words[1]), std::stoi(words[2]),
                         std::chrono::seconds(std::stoi(words[3])));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
