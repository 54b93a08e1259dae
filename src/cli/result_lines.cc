#include "cli/result_lines.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "cli/exit.h"
#include "cli/format.h"
#include "cli/output_folder.h"
#include "cli/streams.h"
#include "store/encoding.h"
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

struct SweepText {
  store::Spool text;
  std::vector<std::pair<Hash, store::Files>> writers;
  RowTally tally;
  std::optional<store::JobStatus> first_unsaved;
  bool has_unfinished = false;
};

// Reading a row whose result is lost starts it again. So this reads every row before it gives up or waits.
std::unique_ptr<SweepText> read_rows(store::Client& client, const Hash& sweep, const Reading& reading,
                                     bool as_lines) {
  while (true) {
    auto read = std::make_unique<SweepText>();
    client.rows(sweep, [&](const store::JobStatus& row, std::string_view output, const store::Files& files) {
      as_lines ? read->text.append(line_of(row, output)) : read->text.append(output);
      read->tally.add(row);
      if (row.state() != store::SAVED && !read->first_unsaved) read->first_unsaved = row;
      read->has_unfinished = read->has_unfinished || !store::is_finished(row.state());
      if (!reading.output_dir.empty() && !files.list().empty())
        read->writers.emplace_back(Hash::from_bytes(row.id()), files);
    });
    if (!read->has_unfinished || !reading.waits) return read;
    client.wait(sweep);
  }
}

// Files come after the rows have been read, since the client does one thing at a time.
void give_rows(store::Client& client, SweepText& read, const std::string& output_dir,
               const store::Client::Sink& print) {
  const auto fetch = [&](OutputFolder& folder) {
    for (const auto& [row, files] : read.writers)
      folder.fetch(client, row, files, std::to_string(store::row_number(row)));
  };
  write_and_print(output_dir, fetch, [&](const store::Client::Sink& sink) { read.text.replay(sink); }, print);
}

}  // namespace

Json outcome_json(const store::JobStatus& status) {
  return {{"args", std::vector<std::string>(status.arguments().begin(), status.arguments().end())},
          {"state", store::state_name(status.state())},
          {"failure_kind", text_or_null(store::failure_kind(status))},
          {"error", text_or_null(status.error())}};
}

void print_result(store::Client& client, const Hash& job, const Reading& reading,
                  const store::Client::Sink& print) {
  const std::string& output_dir = reading.output_dir;
  if (store::is_sweep(job)) {
    const store::JobStatus status = client.status(job);
    if (!reading.waits || store::is_finished(status.state())) store::require_saved(status);
    const auto read = read_rows(client, job, reading, /*as_lines=*/false);
    if (read->first_unsaved) store::require_saved(*read->first_unsaved);
    return give_rows(client, *read, output_dir, print);
  }
  const store::Manifest saved = client.saved(job);
  write_and_print(
      output_dir, [&](OutputFolder& folder) { folder.fetch(client, job, saved.written()); },
      [&](const store::Client::Sink& sink) { client.result(job, saved, sink); }, print);
  if (const int files = saved.written().list_size(); files > 0 && output_dir.empty())
    tell("The job also wrote {} file{}: see --files and --output-dir.\n", files, files == 1 ? "" : "s");
}

void print_result_lines(store::Client& client, const Hash& job, const Reading& reading) {
  const std::string& output_dir = reading.output_dir;
  if (store::is_sweep(job)) {
    const auto read = read_rows(client, job, reading, /*as_lines=*/true);
    give_rows(client, *read, output_dir, print);
    return read->tally.require_saved();
  }
  store::JobStatus status = client.status(job);
  // A row shows its own words, as among the others.
  if (store::is_row(job))
    status.mutable_arguments()->DeleteSubrange(0, client.status(store::submission_of(job)).arguments_size());
  std::string output;
  const store::Manifest saved = status.state() == store::SAVED ? client.saved(job) : store::Manifest();
  client.result(job, saved, [&](std::string_view bytes) { output += bytes; });
  write_and_print(
      output_dir, [&](OutputFolder& folder) { folder.fetch(client, job, saved.written()); },
      [&](const store::Client::Sink& sink) { sink(line_of(status, output)); }, print);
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
