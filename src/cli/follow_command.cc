// lazuli follow: gives the outcomes of any number of jobs and rows to a program, such as the Python client.
//
// The two take turns. The program sends a line of JSON with what else it wants: {ID: [ROW, ...], ...}, where
// row 0 is the whole job or sweep. The command sends these lines for those that have ended, and then `{}`:
//
//     {"id", "row", "bytes": N}       and then N bytes of its output. There may be several
//     {"id", "row", "state", ...}     its outcome. Only this makes those bytes a result
//     {"id", "gone": MESSAGE}         nothing of that id will ever come, as when it has been deleted
//
// It ends with its input, or when the store cannot be asked.
#include <functional>
#include <iostream>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/result_lines.h"
#include "cli/streams.h"
#include "store/encoding.h"
#include "store/limits.h"
#include "store/row_ids.h"

namespace lazuli::cli {
namespace {

void send(const Json& line) { print(json_text(line, -1) + '\n'); }

// What is still wanted of one job or sweep.
class Wanted {
 public:
  explicit Wanted(const Hash& id) : id_(id) {}

  void add(uint32_t row) {
    if (row == 0) {
      is_whole_wanted_ = true;
    } else if (rows_.insert(row).second && ended_others_ > 0) {
      --ended_others_;
    }
  }
  [[nodiscard]] bool is_empty() const { return !is_whole_wanted_ && rows_.empty(); }

  void give_ended(store::Client& client, const store::JobStatus& status) {
    if (!rows_.empty()) give_rows(client, status);
    if (is_whole_wanted_ && store::is_finished(status.state())) give_whole(client, status);
  }

  // While the store is not certain of a sweep, it refuses its status, but gives its rows to a follower.
  void give_ended(store::Client& client) {
    store::JobStatus status;
    try {
      status = client.status(id_);
    } catch (const store::StoreError& error) {
      if (!may_pass(error)) throw;
      return give_rows_while(client, [] { return true; });
    }
    give_ended(client, status);
  }

 private:
  void send_output(uint32_t row, std::string_view bytes) const {
    if (bytes.empty()) return;
    send({{"id", id_.hex()}, {"row", row}, {"bytes", bytes.size()}});
    print(bytes);
  }

  void send_outcome(uint32_t row, const store::JobStatus& status) const {
    Json line = outcome_json(status);
    line["id"] = id_.hex();
    line["row"] = row;
    send(line);
  }

  void give_whole(store::Client& client, const store::JobStatus& status) {
    if (status.state() == store::SAVED && store::is_sweep(id_)) {
      bool is_saved = true;
      client.rows(id_, [&](const store::JobStatus& row, std::string_view output, const store::Files&) {
        is_saved = is_saved && row.state() == store::SAVED;
        send_output(0, output);
      });
      // A row that has lost its result runs again.
      if (!is_saved) return;
    } else if (status.state() == store::SAVED) {
      client.output(id_, client.saved(id_), [&](std::string_view bytes) { send_output(0, bytes); });
    }
    send_outcome(0, status);
    is_whole_wanted_ = false;
  }

  // Rows start in order. So it asks from the first, until it has accounted for as many as have ended.
  void give_rows(store::Client& client, const store::JobStatus& status) {
    const uint32_t ended = status.rows().saved() + status.rows().failed() + status.rows().cancelled();
    const bool asks_for_all = store::is_finished(status.state()) || ended < last_ended_;
    if (ended < std::exchange(last_ended_, ended)) ended_others_ = 0;
    give_rows_while(client, [&] { return asks_for_all || ended_others_ < ended; });
    ended_others_ = std::max<size_t>(ended_others_, ended);
  }

  void give_rows_while(store::Client& client, const std::function<bool()>& needs_more) {
    const auto give = [&](const store::JobStatus& row, std::string_view output, const store::Files&) {
      if (!store::is_finished(row.state())) return;
      const uint32_t number = store::row_number(Hash::from_bytes(row.id()));
      send_output(number, output);
      send_outcome(number, row);
      ended_others_ += rows_.erase(number);
    };
    for (uint32_t last = 0; needs_more();) {
      std::vector<uint32_t> numbers;
      for (auto next = rows_.upper_bound(last);
           next != rows_.end() && numbers.size() < store::kMostRowsInReply;)
        numbers.push_back(*next++);
      if (numbers.empty()) break;
      last = numbers.at(client.some_rows(id_, numbers, give) - 1);
    }
  }

  Hash id_;
  bool is_whole_wanted_ = false;
  std::set<uint32_t> rows_;
  size_t ended_others_ = 0;  // At least so many rows that are not in `rows_` have ended.
  uint32_t last_ended_ = 0;
};

// A saved job whose result has been lost does.
bool may_run_again(store::Client& client, const Hash& id) {
  try {
    return !store::is_finished(client.status(id).state());
  } catch (const store::StoreError& error) {
    return may_pass(error);
  }
}

// One list tells of all that have not ended, however many they are.
void give_ended(store::Client& client, std::map<Hash, Wanted>& wanted) {
  std::map<Hash, store::JobStatus> unfinished;
  for (const store::JobStatus& job :
       client.list({.states = {store::QUEUED, store::RUNNING, store::HELD}, .is_brief = true}).jobs)
    unfinished[Hash::from_bytes(job.id())] = job;
  for (auto& [id, one] : wanted) {
    try {
      const auto listed = unfinished.find(id);
      if (listed == unfinished.end()) {
        one.give_ended(client);
      } else {
        one.give_ended(client, listed->second);
      }
    } catch (const store::StoreError& error) {
      if (may_pass(error)) continue;
      if (error.exit_code() != kFailed) throw;
      if (may_run_again(client, id)) continue;
      send({{"id", id.hex()}, {"gone", printable_lines(error.what())}});
      one = Wanted(id);
    }
  }
  std::erase_if(wanted, [](const auto& entry) { return entry.second.is_empty(); });
}

void follow(const ClusterOption& cluster) {
  std::optional<store::Client> client;
  std::map<Hash, Wanted> wanted;
  for (std::string line; std::getline(std::cin, line) && !std::cin.eof();) {
    for (const auto& [name, rows] :
         nlohmann::json::parse(line).get<std::map<std::string, std::vector<uint32_t>>>()) {
      const Hash id = Hash::from_hex(name);
      Wanted& one = wanted.try_emplace(id, id).first->second;
      for (const uint32_t row : rows) one.add(row);
    }
    if (!client) client.emplace(cluster.load());
    give_ended(*client, wanted);
    send(Json::object());
  }
}

}  // namespace

void add_follow_command(CLI::App& app) {
  const auto [parser, options] =
      Command<ClusterOption>(app, "follow", "Give outcomes to the Python client", "", follow);
  parser.group("");
  options->add_to(parser);
}

}  // namespace lazuli::cli
