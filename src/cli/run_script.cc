#include "cli/run_script.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/data_names.h"
#include "cli/format.h"
#include "store/limits.h"
#include "syntax/characters.h"

namespace lazuli::cli {
namespace {

namespace fs = std::filesystem;

// Linux allows a word 128 KiB, and a whole command line at least as much, environment included.
constexpr size_t kLongestCommandLine = 32 << 10;

std::string shell_word(std::string_view text) {
  const auto is_plain = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("_-+=./,:").find(c) != std::string_view::npos;
  };
  if (!text.empty() && std::ranges::all_of(text, is_plain)) return std::string(text);
  // Whoever reads the script before running it must see what it holds.
  std::string word = "'";
  while (!text.empty()) {
    const std::string_view letter = text.substr(0, std::max<size_t>(syntax::decode_utf8(text).size, 1));
    text.remove_prefix(letter.size());
    if (printable_lines(letter) == letter) {
      word += letter == "'" ? R"('\'')" : letter;
    } else {
      for (const char byte : letter)
        word += fmt::format(R"sh('"$(printf '\{:03o}')"')sh", static_cast<uint8_t>(byte));
    }
  }
  return word + "'";
}

std::string options_of(const store::JobRecord& job) {
  std::string options;
  const store::JobLimits& limits = job.limits();
  if (limits.memory_bytes() > 0) options += fmt::format(" --memory {}", limits.memory_bytes());
  if (limits.seconds() > 0) options += fmt::format(" --time-limit {}", limits.seconds());
  if (limits.cpu_seconds() > 0) options += fmt::format(" --cpu-limit {}", limits.cpu_seconds());
  if (limits.snapshot_seconds() > 0)
    options += fmt::format(" --snapshot-every {}", limits.snapshot_seconds());
  if (limits.priority() != 0) options += fmt::format(" --priority={}", limits.priority());
  if (!job.label().empty()) options += " " + shell_word("--label=" + job.label());
  return options;
}

// The name of a file or of data, in a form that is not taken for an option.
std::string name_word(const std::string& name) {
  return shell_word((name.empty() || name.starts_with('/') ? "" : "./") + name);
}

// In run.sh, which may be called from any folder.
std::string script_path(const fs::path& name) { return "\"$here\"/" + shell_word(name.string()); }

}  // namespace

std::string run_script(const Hash& id, const store::JobRecord& job, const JobFiles& files, int64_t seed) {
  std::string command = "run" + options_of(job);
  const auto attach = [&](const std::string& known_as, const fs::path& name) {
    command += fmt::format(" --file-as {} {}", name_word(known_as), script_path(name));
  };
  for (int i = 0; i < job.input().files_size(); ++i)
    attach(job.input().files(i).name(), files.attached.at(i));
  // Files count as input, and data does not. A feed that has not come yet has no file.
  uint64_t input_bytes = job.input().size_bytes();
  const auto attach_data = [&](const std::string& name, const std::string& source) {
    const auto file = files.data.find(name);
    if (file != files.data.end() && input_bytes + file->second.second <= store::kMaxInputBytes) {
      input_bytes += file->second.second;
      attach(name, file->second.first);
    } else {
      command += fmt::format(" --data {}={}", name_word(name), shell_word(source));
    }
  };
  for (const store::DataVersion& data : job.data())
    attach_data(data.name(), fmt::format("user:{}/{}", data.owner(), data.version()));
  for (const store::Feed& feed : job.feeds()) attach_data(feed.name(), source_text(feed));
  for (const auto& [name, path] : files.kernels)
    command += fmt::format(" {}{}", shell_word("--kernel=" + name + "="), script_path(path));
  if (seed != 0) command += fmt::format(" --seed={}", seed);
  if (job.has_rows()) command += " --each " + script_path(files.rows);
  command += R"( "$@" )" + script_path(files.main);
  if (!job.arguments().empty()) command += " --";
  for (const std::string& argument : job.arguments()) command += " " + shell_word(argument);
  const std::string start =
      command.size() <= kLongestCommandLine
          ? "exec lazuli " + command
          : fmt::format(
                "words=$(mktemp) && exec 3< \"$words\" && printf '%s\\0' {} > \"$words\" &&\n"
                "  rm \"$words\" && exec lazuli --words-from=3",
                command);
  return fmt::format(
      "#!/bin/sh\n# Job {}\nhere=$(CDPATH= cd -- \"$(dirname -- \"$0\")\" && pwd) &&\n  {} < {}\n", id.hex(),
      start, script_path(files.input));
}

}  // namespace lazuli::cli
