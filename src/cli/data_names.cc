#include "cli/data_names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <map>

#include "cli/exit.h"
#include "cli/format.h"
#include "cli/job_names.h"
#include "machine/input.h"
#include "store/encoding.h"

namespace lazuli::cli {

DataName parse_data_name(const std::string& text) {
  const auto require = [&](bool is_right) {
    if (!is_right) {
      throw ExitError(kWrongUsage,
                      fmt::format("data is named as NAME, NAME=VERSION, NAME=user:USER[/VERSION] "
                                  "or NAME=job:JOB[/PATH], not '{}'",
                                  printable(text)));
    }
  };
  const size_t equals = text.find('=');
  require(!text.empty() && equals != 0);
  DataName data{.name = machine::attached_name(text.substr(0, equals))};
  if (equals == std::string::npos) return data;
  absl::string_view rest = absl::string_view(text).substr(equals + 1);
  const bool is_job = absl::ConsumePrefix(&rest, "job:");
  if (is_job || absl::ConsumePrefix(&rest, "user:")) {
    const size_t slash = rest.find('/');
    require(!rest.empty() && slash != 0 && slash != rest.size() - 1);
    (is_job ? data.job : data.owner) = std::string(rest.substr(0, slash));
    if (slash == std::string::npos) return data;
    rest.remove_prefix(slash + 1);
  }
  if (is_job) {
    data.path = std::filesystem::path(std::string(rest)).lexically_normal();
  } else {
    require(absl::SimpleAtoi(rest, &data.version) && data.version != 0);
  }
  return data;
}

std::string source_text(const store::Feed& feed) {
  return "job:" + Hash::from_bytes(feed.job()).hex() + (feed.path().empty() ? "" : "/") + feed.path();
}

std::vector<DataName> data_names(const ProgramOptions& program) {
  std::map<std::string, DataName> by_name;
  for (const std::string& text : program.data) {
    const DataName data = parse_data_name(text);
    if (by_name.try_emplace(data.name, data).first->second != data)
      throw ExitError(kWrongUsage, fmt::format("--data gives two versions of {}", data.name));
  }
  std::vector<std::string> files = program.files;
  for (const auto& [name, path] : program.renamed_files) files.push_back(name);
  for (const std::string& name : files) {
    if (by_name.contains(machine::attached_name(name)))
      throw ExitError(kWrongUsage, fmt::format("{} is attached both as a file and as data", name));
  }
  std::vector<DataName> names;
  names.reserve(by_name.size());
  for (const auto& [name, data] : by_name) names.push_back(data);
  return names;
}

std::vector<store::Feed> find_feeds(store::Client& client, const ProgramOptions& program) {
  std::vector<store::Feed> feeds;
  for (const DataName& data : data_names(program)) {
    if (data.job.empty()) continue;
    store::Feed& feed = feeds.emplace_back();
    feed.set_name(data.name);
    feed.set_job(store::bytes_of(find_source(client, data.job)));
    feed.set_path(data.path);
  }
  return feeds;
}

}  // namespace lazuli::cli
