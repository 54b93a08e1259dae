#include "syntax/preprocess.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <optional>
#include <set>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/file.h"
#include "base/temporary_folder.h"
#include "syntax/joined_lines.h"
#include "syntax/limits.h"
#include "syntax/macros.h"

namespace lazuli::syntax {
namespace {

namespace fs = std::filesystem;

constexpr const char* kProgram = "/usr/bin/cpp";
constexpr rlim_t kMaxProcessorSeconds = 20;
constexpr rlim_t kMaxMemoryBytes = rlim_t{512} << 20;
constexpr const char* kMaxSeconds = "120";  // It may have been told to include a pipe.

struct Run {
  bool has_succeeded = false;
  std::string output;
  std::string errors;
};

// A macro can grow without bound, so it has limits.
Run run(std::vector<std::string> words, const fs::path& folder, const std::string& text) {
  if (access(kProgram, X_OK) != 0) throw Error("CPP needs {}: install the package cpp", kProgram);
  words.insert(words.begin(), {"/usr/bin/timeout", kMaxSeconds, kProgram});
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  std::array<Descriptor, 3> streams;
  for (Descriptor& stream : streams) stream = Descriptor(memfd_create("cpp", MFD_CLOEXEC));
  const bool is_ready = std::ranges::all_of(streams, &Descriptor::valid) &&
                        pwrite(streams[0].get(), text.data(), text.size(), 0) == std::ssize(text);
  std::signal(SIGCHLD, SIG_DFL);  // If the caller has it ignored, there is no status to wait for.
  const pid_t child = is_ready ? fork() : -1;
  if (child < 0) throw Error("cannot run the C preprocessor: {}", system_reason());
  if (child == 0) {
    for (const auto& [resource, most] :
         {std::pair(RLIMIT_CPU, kMaxProcessorSeconds), std::pair(RLIMIT_FSIZE, rlim_t{kMaxProgramBytes}),
          std::pair(RLIMIT_CORE, rlim_t{0}), std::pair(RLIMIT_AS, kMaxMemoryBytes)}) {
      const rlimit limit{most, most};
      setrlimit(resource, &limit);
    }
    for (int number = 0; const Descriptor& stream : streams) dup2(stream.get(), number++);
    const std::array<char*, 1> no_environment{};
    if (chdir(folder.c_str()) == 0) execve(arguments[0], arguments.data(), no_environment.data());
    _exit(1);
  }
  int status = -1;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  const auto text_of = [&](int number) {
    return read_file(fmt::format("/proc/self/fd/{}", streams.at(number).get()));
  };
  return {status == 0, text_of(STDOUT_FILENO), text_of(STDERR_FILENO)};
}

fs::path real_path(const fs::path& path) { return fs::weakly_canonical(fs::absolute("." / path)); }

bool is_inside(const fs::path& path, const fs::path& folder) {
  const fs::path way = path.lexically_relative(folder);
  return !way.empty() && *way.begin() != "..";
}

// A line of the output such as: # 12 "a.h" 1
struct Mark {
  size_t next_line = 0;
  std::string file;
  bool enters = false;
  bool returns = false;
};

std::optional<Mark> as_mark(absl::string_view line) {
  Mark mark;
  if (!absl::ConsumePrefix(&line, "# ")) return std::nullopt;
  const size_t open = line.find('"');
  const size_t close = line.rfind('"');
  if (open == close || !absl::SimpleAtoi(line.substr(0, open), &mark.next_line)) return std::nullopt;
  mark.file = absl::StrReplaceAll(line.substr(open + 1, close - open - 1),
                                  {{"\\\\", "\\"}, {"\\\"", "\""}, {"\\n", "\n"}});
  mark.enters = line.substr(close + 1, 2) == " 1";
  mark.returns = line.substr(close + 1, 2) == " 2";
  return mark;
}

// Puts each of the file's own lines at its number, and gives `check` each file that was included.
std::string without_marks(const std::string& output, const SourceFile& file, const auto& check) {
  const size_t last_line = file.physical_line_of(file.text().size());
  std::string text;
  size_t written = 1;  // The number that the next line of `text` will have.
  size_t wanted = 1;   // That of the file's own next line.
  size_t depth = 0;
  for (const absl::string_view line : absl::StrSplit(output, '\n')) {
    if (const std::optional<Mark> mark = as_mark(line)) {
      if (mark->enters) {
        check(mark->file, wanted - 1);
        ++depth;
      }
      if (mark->returns && depth > 0) --depth;
      if (depth == 0) wanted = mark->next_line;
      continue;
    }
    if (!line.empty()) {
      if (depth == 0 && wanted != written) {
        const bool can_pad = wanted > written && wanted <= last_line && text.size() <= kMaxFileBytes;
        text += can_pad ? std::string(wanted - written, '\n') : line_marker(wanted);
        written = wanted;
      }
      text.append(line.data(), line.size()) += '\n';
      ++written;
    }
    if (depth == 0) ++wanted;
  }
  return text;
}

[[noreturn]] void report(const std::string& errors, const SourceFile& file) {
  for (const absl::string_view line : absl::StrSplit(errors, '\n')) {
    const std::string message =
        absl::StrReplaceAll(line, {{": fatal error: ", ": error: "},
                                   {": error: #error ", ": error: "},
                                   {"might prevent reproducible builds [-Werror=date-time]",
                                    "is not supported: a program must not depend on when it is compiled"}});
    if (message.find(": error: ") == std::string::npos) continue;
    if (message.starts_with('<')) throw Error("{}: {}", file.name(), message);
    throw Error("{}", (fs::path(file.name()).parent_path() / message).string());
  }
  throw Error("{}: error: the C preprocessor was stopped: its macros or includes may expand to too much",
              file.name());
}

}  // namespace

std::string preprocess(const SourceFile& file, const Preprocessing& settings) {
  refuse_misleading_joins(file);
  const fs::path folder = real_path(fs::path(file.name()).parent_path());
  std::vector<fs::path> allowed;
  std::ranges::transform(settings.allowed, std::back_inserter(allowed), real_path);

  std::vector<std::string> words{"-undef",
                                 "-traditional",
                                 "-nostdinc",
                                 "-xassembler-with-cpp",
                                 "-Werror=date-time",
                                 "-fdiagnostics-plain-output",
                                 "-fno-show-column"};
  // It reads standard input, which has no name.
  words.push_back(fmt::format(
      "-D__BASE_FILE__=\"{}\"",
      absl::StrReplaceAll(std::string(file.base_name()), {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}})));
  std::ranges::copy(settings.macros, std::back_inserter(words));
  std::ranges::move(predefined_macros(settings.packages), std::back_inserter(words));
  for (const fs::path& path : settings.searched) words.push_back("-I" + real_path(path).string());
  for (const fs::path& path : allowed) words.push_back("-fmacro-prefix-map=" + (path / "").string() + "=");
  words.emplace_back("-");
  const std::string input =
      fmt::format("#line 1 \"{}\"\n{}", absl::CEscape(std::string(file.base_name())), file.text());
  Run done = run(words, folder, input);
  // Only this needs room on a disk.
  std::optional<TemporaryFolder> headers;
  if (done.errors.find("MachDeps.h: No such file") != std::string::npos) {
    allowed.push_back(real_path(headers.emplace(fs::temp_directory_path() / "lazuli-cpp-").path()));
    replace_file(allowed.back() / "MachDeps.h", machine_header());
    words.push_back("-I" + allowed.back().string());
    done = run(words, folder, input);
  }

  std::set<std::string> included;
  // This comes first, since a message could quote the file. A path through /proc means another file here.
  std::string text = without_marks(done.output, file, [&](const std::string& name, size_t line) {
    for (const fs::path& path : {(folder / name).lexically_normal(), real_path(folder / name)}) {
      if (std::ranges::none_of(allowed, [&](const fs::path& top) { return is_inside(path, top); }))
        throw Error("{}:{}: error: cannot find {} in the folders of the program", file.name(), line, name);
    }
    if (included.insert(name).second && is_regular_file(folder / name))
      refuse_misleading_joins(
          {folder / name, read_file(folder / name, kMaxFileBytes), SourceFile::Origin::User});
  });
  if (!done.has_succeeded) report(done.errors, file);
  return text;
}

}  // namespace lazuli::syntax
