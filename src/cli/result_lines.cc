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
  Json line{{"row", number == 0 ? Json() : Json(number)},
            {"args", std::vector<std::string>(row.arguments().begin(), row.arguments().end())},
            {"state", store::state_name(row.state())},
            {"failure_kind", text_or_null(store::failure_kind(row))},
            {"error", text_or_null(row.error())},
            {"output", row.state() == store::SAVED ? Json(output) : Json()}};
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

// A temporary cluster is about to go, so the output must not depend on the folder.
void write_and_print(const std::function<void()>& write, const std::function<void()>& print) {
  std::exception_ptr failure;
  try {
    write();
  } catch (const store::StoreError&) {
    throw;
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  print();
  if (failure) std::rethrow_exception(failure);
}

void write_files(store::Client& client, const Hash& job, const store::Files& files,
                 const std::string& output_dir) {
  if (output_dir.empty()) return;
  OutputFolder folder(output_dir);
  folder.fetch(client, job, files);
  folder.finish();
}

// `take` adds each row to what `print` then prints. Files come afterwards, since the client does one thing at
// a time.
void give_rows(store::Client& client, const Hash& sweep, const std::string& output_dir,
               const std::function<void(const store::JobStatus&, std::string_view)>& take,
               const std::function<void()>& print) {
  std::vector<std::pair<Hash, store::Files>> writers;
  client.rows(sweep, [&](const store::JobStatus& row, std::string_view output, const store::Files& files) {
    take(row, output);
    if (!output_dir.empty() && !files.list().empty()) writers.emplace_back(Hash::from_bytes(row.id()), files);
  });
  const auto write = [&] {
    OutputFolder folder(output_dir);
    for (const auto& [row, files] : writers)
      folder.fetch(client, row, files, std::to_string(store::row_number(row)));
    folder.finish();
  };
  write_and_print(write, print);
}

}  // namespace

void print_result(store::Client& client, const Hash& job, const std::string& output_dir,
                  const store::Client::Sink& print) {
  if (store::is_sweep(job)) {
    store::require_saved(client.status(job));
    store::Spool outputs;
    const auto add = [&](const store::JobStatus& row, std::string_view output) {
      store::require_saved(row);
      outputs.append(output);
    };
    return give_rows(client, job, output_dir, add, [&] { outputs.replay(print); });
  }
  const store::Manifest saved = client.saved(job);
  write_and_print([&] { write_files(client, job, saved.written(), output_dir); },
                  [&] { client.result(job, saved, print); });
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
    give_rows(client, job, output_dir, add, [&] { lines.replay(print); });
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
  write_and_print([&] { write_files(client, job, saved.written(), output_dir); },
                  [&] { lines.replay(print); });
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
