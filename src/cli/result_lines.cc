#include "cli/result_lines.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "cli/exit.h"
#include "cli/format.h"
#include "cli/output_folder.h"
#include "cli/streams.h"
#include "store/row_ids.h"
#include "store/spool.h"
#include "syntax/characters.h"

namespace lazuli::cli {
namespace {

bool is_utf8(std::string_view text) {
  for (size_t size = 0; !text.empty(); text.remove_prefix(size)) {
    size = syntax::decode_utf8(text).size;
    if (size == 0) return false;
  }
  return true;
}

std::string line_of(const store::JobStatus& row, std::string_view output) {
  const uint32_t number = store::row_number(Hash::from_bytes(row.id()));
  Json line{{"row", number == 0 ? Json() : Json(number)}};
  line.update(outcome_json(row));
  line["output"] = row.state() == store::SAVED ? Json(output) : Json();
  if (!is_utf8(output)) line["output_base64"] = absl::Base64Escape({output.data(), output.size()});
  return json_text(line, -1) + '\n';
}

class RowTally {
 public:
  void add(const store::JobStatus& row) {
    ++count_;
    if (row.state() != store::SAVED) ++unsaved_;
  }
  void require_saved() const {
    if (unsaved_ > 0)
      throw ExitError(kFailed, fmt::format("{} of the sweep's {} rows are not saved", unsaved_, count_));
  }

 private:
  size_t count_ = 0;
  size_t unsaved_ = 0;
};

// The files arrive only once the store has given the output too, and before any of that is printed. A
// temporary cluster is about to go, so a fault of this machine that stops the one does not stop the other.
void write_and_print(const std::string& output_dir, const std::function<void(OutputFolder&)>& fetch,
                     const std::function<void(const store::Client::Sink&)>& read,
                     const store::Client::Sink& print) {
  std::exception_ptr failure;
  const auto succeeds = [&](const auto& step) {
    try {
      step();
      return true;
    } catch (const store::StoreError&) {
      throw;
    } catch (const store::Interrupted&) {
      throw;
    } catch (const std::exception&) {
      if (!failure) failure = std::current_exception();
      return false;
    }
  };
  std::optional<OutputFolder> folder;
  if (!output_dir.empty() && !succeeds([&] { fetch(folder.emplace(output_dir)); })) folder.reset();
  const auto deliver = [&] {
    if (folder) succeeds([&] { folder->finish(); });
    folder.reset();
  };
  succeeds([&] {
    read([&](std::string_view bytes) {
      deliver();
      print(bytes);
    });
  });
  deliver();
  if (failure) std::rethrow_exception(failure);
}

// `take` adds each row to `text`, which is then printed. Files come afterwards, since the client does one
// thing at a time.
void give_rows(store::Client& client, const Hash& sweep, const std::string& output_dir,
               const std::function<void(const store::JobStatus&, std::string_view)>& take, store::Spool& text,
               const store::Client::Sink& print) {
  std::vector<std::pair<Hash, store::Files>> writers;
  client.rows(sweep, [&](const store::JobStatus& row, std::string_view output, const store::Files& files) {
    take(row, output);
    if (!output_dir.empty() && !files.list().empty()) writers.emplace_back(Hash::from_bytes(row.id()), files);
  });
  const auto fetch = [&](OutputFolder& folder) {
    for (const auto& [row, files] : writers)
      folder.fetch(client, row, files, std::to_string(store::row_number(row)));
  };
  write_and_print(output_dir, fetch, [&](const store::Client::Sink& sink) { text.replay(sink); }, print);
}

}  // namespace

Json outcome_json(const store::JobStatus& status) {
  return {{"args", std::vector<std::string>(status.arguments().begin(), status.arguments().end())},
          {"state", store::state_name(status.state())},
          {"failure_kind", text_or_null(store::failure_kind(status))},
          {"error", text_or_null(status.error())}};
}

void print_result(store::Client& client, const Hash& job, const std::string& output_dir,
                  const store::Client::Sink& print) {
  if (store::is_sweep(job)) {
    store::require_saved(client.status(job));
    store::Spool outputs;
    const auto add = [&](const store::JobStatus& row, std::string_view output) {
      store::require_saved(row);
      outputs.append(output);
    };
    return give_rows(client, job, output_dir, add, outputs, print);
  }
  const store::Manifest saved = client.saved(job);
  write_and_print(
      output_dir, [&](OutputFolder& folder) { folder.fetch(client, job, saved.written()); },
      [&](const store::Client::Sink& sink) { client.result(job, saved, sink); }, print);
  if (const int files = saved.written().list_size(); files > 0 && output_dir.empty())
    tell("The job also wrote {} file{}: see --files and --output-dir.\n", files, files == 1 ? "" : "s");
}

void print_result_lines(store::Client& client, const Hash& job, const std::string& output_dir) {
  store::Spool lines;
  RowTally tally;
  const auto add = [&](const store::JobStatus& row, std::string_view output) {
    lines.append(line_of(row, output));
    tally.add(row);
  };
  if (store::is_sweep(job)) {
    give_rows(client, job, output_dir, add, lines, print);
    return tally.require_saved();
  }
  store::JobStatus status = client.status(job);
  // A row shows its own words, as among the others.
  if (store::is_row(job))
    status.mutable_arguments()->DeleteSubrange(0, client.status(store::submission_of(job)).arguments_size());
  std::string output;
  const store::Manifest saved = status.state() == store::SAVED ? client.saved(job) : store::Manifest();
  client.result(job, saved, [&](std::string_view bytes) { output += bytes; });
  add(status, output);
  write_and_print(
      output_dir, [&](OutputFolder& folder) { folder.fetch(client, job, saved.written()); },
      [&](const store::Client::Sink& sink) { lines.replay(sink); }, print);
  store::require_saved(status);
}

void follow_result_lines(store::Client& client, const Hash& job) {
  if (!store::is_sweep(job)) {
    client.wait(job);
    return print_result_lines(client, job, {});
  }
  RowTally tally;
  client.follow_rows(
      job, [&](const store::JobStatus& row, std::string_view output, const store::Files& /*files*/) {
        print(line_of(row, output));
        tally.add(row);
      });
  tally.require_saved();
}

}  // namespace lazuli::cli
