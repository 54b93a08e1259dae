// The program `lazuli`. Results go to standard output, and everything else to standard error.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <sstream>

#include "base/file.h"
#include "base/switch.h"
#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/logging.h"
#include "cli/streams.h"

namespace lazuli::cli {
namespace {

constexpr size_t kMaxWordsBytes = size_t{64} << 20;

constexpr const char* kFooter = R"(Examples:
  lazuli eval Queens.hs -- 12     evaluate in one process
  lazuli run Queens.hs -- 14      run on every core of this machine
  lazuli COMMAND --help           a command's options and examples

Exit codes: 0 done; 1 the program or job failed; 2 wrong usage; 69 refused or unavailable;
75 contact was lost while submitting.)";

std::string refuse_url(const std::string& path) {
  const size_t scheme_end = path.find("://");
  if (scheme_end == std::string::npos || path.find('/') < scheme_end) return "";
  return path + " is a URL, and this takes a path on this machine";
}

std::string without_leading_zeros(std::string number) {
  const size_t first = number.starts_with('-') || number.starts_with('+') ? 1 : 0;
  while (number[first] == '0' && absl::ascii_isdigit(number[first + 1])) number.erase(first, 1);
  return number;
}

// The system would take s3://bucket for a relative path, and a folder named "s3:" would be made. The parser
// would take 010 for 8.
void screen_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string value = option->nonpositional() ? option->get_type_name() : option->get_name();
    // Unlike a check, a transformation comes before the option's own, which may make the path absolute.
    if (value.starts_with("DIR") || value.starts_with("FILE") || value.starts_with("PATH"))
      option->transform(CLI::Validator(refuse_url, ""));
    if (value == "N" || value == "T" || value.starts_with("N:") || value.starts_with("T:"))
      option->transform(without_leading_zeros);
  }
  for (CLI::App* inner : command.get_subcommands({})) screen_values(*inner);
}

void add_commands(CLI::App& app, const Arguments& arguments) {
  app.set_version_flag("--version", "lazuli " LAZULI_VERSION);
  app.require_subcommand(0, 1);
  app.get_formatter()->column_width(32);
  add_eval_command(app, arguments);
  add_run_command(app, arguments);
  add_job_commands(app, arguments);
  add_follow_command(app);
  add_get_command(app);
  add_usage_commands(app);
  add_profile_command(app);
  add_dashboard_command(app);
  add_resume_command(app);
  add_module_commands(app);
  add_data_commands(app);
  add_cluster_commands(app);
  add_server_commands(app);
  add_user_commands(app);
  add_backup_commands(app);
  add_completion_command(app);
  screen_values(app);
  app.footer(kFooter);
}

// An unknown option's value is taken for FILE or JOB, and the parser may then complain of that first.
std::optional<std::string> unknown_option(const CLI::App& app) {
  for (const std::string& word : app.remaining(/*recurse=*/true)) {
    if (word.size() > 1 && word.starts_with('-')) return word.substr(0, word.find('='));
  }
  return std::nullopt;
}

// In the parser's order. It would give `--label=` the next word for its value.
std::vector<std::string> for_parser(std::span<const std::string> words) {
  std::vector<std::string> reversed;
  for (std::string word : words) {
    const bool is_empty_value = word.starts_with("--") && word.find('=') == word.size() - 1;
    if (is_empty_value) word.pop_back();
    reversed.push_back(std::move(word));
    if (is_empty_value) reversed.emplace_back();
  }
  std::ranges::reverse(reversed);
  return reversed;
}

// For the options that other programs give before the command, as NAME=DESCRIPTOR.
std::optional<int> take_descriptor(std::vector<std::string>& words, const std::string& name) {
  int descriptor = 0;
  if (words.empty() || !words[0].starts_with(name + "=") ||
      !absl::SimpleAtoi(words[0].substr(name.size() + 1), &descriptor))
    return std::nullopt;
  words.erase(words.begin());
  return descriptor;
}

// The system limits a command line, and each word of it, to less than a job may have.
void read_words(int descriptor, std::vector<std::string>& words) {
  const std::string text = read_file(fmt::format("/proc/self/fd/{}", descriptor), kMaxWordsBytes);
  if (text.size() > kMaxWordsBytes)
    throw ExitError(kUnavailable,
                    fmt::format("the command is over the limit of {} MiB", kMaxWordsBytes >> 20));
  if (!text.ends_with('\0')) throw ExitError(kWrongUsage, "--words-from needs a zero byte after each word");
  const std::vector<std::string> read = absl::StrSplit(absl::string_view(text.data(), text.size() - 1), '\0');
  words.insert(words.begin(), read.begin(), read.end());
}

int run(std::vector<std::string> words) {
  if (const std::optional<int> descriptor = take_descriptor(words, "--words-from"))
    read_words(*descriptor, words);
  const bool takes_arguments =
      !words.empty() && (words[0] == "eval" || words[0] == "run" || words[0] == "submit");
  // The program's own arguments never reach the parser, which would reinterpret some of them.
  const auto separator = std::ranges::find(words, "--");
  const Arguments arguments(separator == words.end() ? separator : separator + 1, words.end());
  std::vector<std::string> reversed = for_parser({words.begin(), separator});
  // For other commands, they are names that may begin with a dash.
  if (!takes_arguments && !arguments.empty())
    reversed.insert(reversed.begin(), words.rbegin(), std::make_reverse_iterator(separator));

  CLI::App app("Runs a lazy functional program on many machines.", "lazuli");
  add_commands(app, arguments);
  if (reversed.empty()) {
    std::fputs(app.help().c_str(), stderr);
    return kWrongUsage;
  }
  try {
    app.parse(reversed);
  } catch (const CLI::Success& success) {
    std::ostringstream text;
    const int code = app.exit(success, text);
    print(text.view());
    return code;
  } catch (const CLI::ParseError& error) {
    if (!arguments.empty() && !takes_arguments)
      return report("only eval, run and submit take arguments after --", kWrongUsage);
    if (app.get_subcommands().empty() && !words[0].starts_with('-')) {
      return report(fmt::format("there is no command '{}'. See --help.", words[0]), kWrongUsage);
    }
    const char* hint =
        takes_arguments ? "See --help. The program's own arguments go after --." : "See --help.";
    if (const std::optional<std::string> option = unknown_option(app))
      return report(fmt::format("there is no option {}. {}", *option, hint), kWrongUsage);
    if (dynamic_cast<const CLI::ExtrasError*>(&error) != nullptr)
      return report(fmt::format("{}\n{}", error.what(), hint), kWrongUsage);
    app.exit(error);
    return kWrongUsage;
  }
  return 0;
}

}  // namespace
}  // namespace lazuli::cli

int main(int argc, char** argv) {
  namespace cli = lazuli::cli;
  cli::reserve_standard_streams();
  // A limit on file size then fails the write, as a full disk does.
  std::signal(SIGXFSZ, SIG_IGN);
  // Listing OpenSSL's algorithms by their old names, and freeing its tables, would only add to every
  // command's time.
  OPENSSL_init_crypto(
      OPENSSL_INIT_NO_ATEXIT | OPENSSL_INIT_NO_ADD_ALL_CIPHERS | OPENSSL_INIT_NO_ADD_ALL_DIGESTS, nullptr);
  std::vector<std::string> words(argv + 1, argv + argc);
  const std::optional<int> reports_to = cli::take_descriptor(words, "--report-to");
  int code = 0;
  try {
    cli::start_command_log();
    lazuli::Switch::check_environment();
    code = cli::run(std::move(words));
  } catch (const std::exception& error) {
    code = cli::report(error);
  }
  try {
    cli::finish_output();
  } catch (const std::exception& error) {
    code = std::max(code, cli::report(error));
  }
  if (reports_to) cli::write_report(*reports_to, code);
  return code;
}
