// lazuli top, usage
#include <sys/ioctl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/overview.h"
#include "cli/streams.h"
#include "store/client.h"

namespace lazuli::cli {
namespace {

constexpr Duration kRefreshInterval = 2s;

struct UsageOptions {
  ClusterOption cluster;
  bool json = false;
  bool once = false;
};

constexpr std::string_view kClearScreen = "\033[H\033[J";

using Accounts = std::map<std::string, store::Usage::Account>;

void warn_if_incomplete(const store::Usage& found) {
  if (found.is_incomplete()) tell("Warning: a replica is away, so some jobs may be missing.\n");
}

void usage(const UsageOptions& options) {
  const store::Usage found = store::Client(options.cluster.load()).usage(store::GetUsage::ALL);
  Table rows{{"USER", "JOBS", "CPU"}};
  Json json = Json::array();
  for (const auto& [user, account] : Accounts(found.users().begin(), found.users().end())) {
    rows.push_back({printable(user), std::to_string(account.jobs()), format_seconds(account.cpu_seconds())});
    json.push_back({{"user", user}, {"jobs", account.jobs()}, {"cpu_seconds", account.cpu_seconds()}});
  }
  options.json ? print_json(json) : print_table(rows);
  warn_if_incomplete(found);
}

// Shortens the longest first.
void fit_to_terminal(std::span<Table> tables, size_t other_lines) {
  winsize window{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) != 0 || window.ws_row == 0) return;
  size_t lines = other_lines;
  for (const Table& table : tables) lines += table.size() + 1;
  for (; lines >= window.ws_row && lines > 2 * tables.size(); --lines)
    std::ranges::max_element(tables, {}, &Table::size)->pop_back();
}

void show_cluster(store::Client& client, bool redraws) {
  const store::Usage found = client.usage(store::GetUsage::UNFINISHED);
  std::array tables{shares_table(found), running_table(found), nodes_table(client.nodes().nodes)};
  if (redraws) {
    fit_to_terminal(tables, found.is_incomplete() ? 1 : 0);
    print(kClearScreen);
  }
  for (const Table& table : tables) {
    print_table(table);
    print("\n");
  }
  warn_if_incomplete(found);
}

void top(const UsageOptions& options) {
  store::Client client(options.cluster.load());
  const bool redraws = !options.once && isatty(STDOUT_FILENO) == 1;
  show_cluster(client, redraws);
  while (!options.once) {
    std::this_thread::sleep_for(kRefreshInterval);
    try {
      show_cluster(client, redraws);
    } catch (const store::StoreError& error) {
      if (error.kind() != store::StoreError::Kind::kUnavailable) throw;
      if (redraws) print(kClearScreen);
      report(error);
    }
  }
}

}  // namespace

void add_usage_commands(CLI::App& app) {
  const Command<UsageOptions> watching(app, "top",
                                       "Show the cluster's users, running jobs and nodes, until interrupted",
                                       "  lazuli top --once", top);
  watching.parser.add_flag("--once", watching.options->once, "Show them once, and exit");
  watching.options->cluster.add_to(watching.parser);

  const Command<UsageOptions> counting(app, "usage",
                                       "Show each user's processor time so far, with that of deleted jobs",
                                       "  lazuli usage --json", usage);
  counting.parser.add_flag("--json", counting.options->json, "Print JSON");
  counting.options->cluster.add_to(counting.parser);
}

}  // namespace lazuli::cli
