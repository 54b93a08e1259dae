// The dashboard's pages. They ask the store what the commands ask, so they show only what the user may see.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "cli/dashboard/html.h"
#include "store/client.h"

namespace lazuli::cli {

// Thread safety: one thread at a time.
class Pages {
 public:
  explicit Pages(const net::ClusterConfig& config) : client_(config) {}

  // A failure is shown in the page.
  std::string cluster();
  // `name` is as on the command line.
  std::string job(const std::string& name);

 private:
  struct Sample {
    Time time;
    std::map<std::string, double> cpu_seconds;  // By user.
  };

  // The cores that each user has had over the last seconds. Nothing until the page has been seen twice.
  std::optional<std::map<std::string, double>> measure_cores();
  void add_users(Html& page, const store::Usage& usage, size_t threads);
  void add_cluster(Html& page);
  void add_job(Html& page, const Hash& job);

  store::Client client_;
  std::deque<Sample> samples_;
};

}  // namespace lazuli::cli
