// libmcpp does the macros and the conditions. It would take Haskell for C, and lose its layout. So it sees
// only the names, commas and brackets of a line. All else is disguised as strings of hexadecimal digits, and
// is put back afterwards. Each line also begins with a string that has its number:
//
//     f x' = N        "@7" f "20" x "27" "20" "3d" "20" N
//
// Conditions need numbers and operators as they are. So each macro N has a twin, IF_N, for them.
#include "syntax/preprocess.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <set>
#include <sstream>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/file.h"
#include "syntax/limits.h"

extern "C" {
#include <mcpp_lib.h>
}

namespace lazuli::syntax {
namespace {

namespace fs = std::filesystem;

constexpr rlim_t kMaxSeconds = 20;
constexpr size_t kMaxDisguisedBytes = 8 * kMaxProgramBytes;
constexpr size_t kMaxIncludes = 1000;

// GHC 9.0.2, with the packages of Debian 12 that the library follows.
constexpr std::string_view kPredefined = R"(#define __LAZULI__ 1
#define linux_HOST_OS 1
#define x86_64_HOST_ARCH 1
#define __GLASGOW_HASKELL__ 900
#define __GLASGOW_HASKELL_PATCHLEVEL1__ 2
#define LAZULI_AT_LEAST(x,y,z,a,b,c) ((a) < x || (a) == x && ((b) < y || (b) == y && (c) <= z))
#define MIN_VERSION_GLASGOW_HASKELL(a,b,c,d) LAZULI_AT_LEAST(9,0,2,a,b,(c) + ((d) > 0))
)";
constexpr auto kPackages =
    std::to_array<std::pair<const char*, const char*>>({{"base", "4.15.1.0"},
                                                        {"array", "0.5.4.0"},
                                                        {"binary", "0.8.8.0"},
                                                        {"bytestring", "0.10.12.1"},
                                                        {"containers", "0.6.4.1"},
                                                        {"deepseq", "1.4.5.0"},
                                                        {"ghc_prim", "0.7.0"},
                                                        {"hashable", "1.3.5.0"},
                                                        {"mtl", "2.2.2"},
                                                        {"parallel", "3.2.2.0"},
                                                        {"random", "1.2.1.1"},
                                                        {"text", "1.2.5.0"},
                                                        {"transformers", "0.5.6.2"},
                                                        {"unordered_containers", "0.2.17.0"},
                                                        {"vector", "0.12.3.1"}});

std::string predefined() {
  std::string text(kPredefined);
  for (const auto& [name, version] : kPackages) {
    const std::vector<std::string> parts = absl::StrSplit(version, '.');
    text += fmt::format("#define VERSION_{} \"{}\"\n", name, version);
    text += fmt::format("#define MIN_VERSION_{}(a,b,c) LAZULI_AT_LEAST({},{},{},a,b,c)\n", name, parts[0],
                        parts[1], parts[2]);
  }
  return text;
}

size_t name_length(std::string_view text) {
  return std::ranges::find_if(text, [](char c) { return c != '_' && !absl::ascii_isalnum(c); }) -
         text.begin();
}

std::string_view without_indent(std::string_view text) {
  return text.substr(std::min(text.find_first_not_of(" \t"), text.size()));
}

std::string disguised(std::string_view text) {
  return " \"" + absl::BytesToHexString({text.data(), text.size()}) + "\" ";
}

class Disguiser {
 public:
  explicit Disguiser(std::span<const fs::path> folders) : folders_(folders) {
    const std::string definitions = predefined();
    for (std::string_view rest = definitions; !rest.empty(); out_ += '\n')
      add_directive(take_line(rest, true).substr(1));
  }

  void add_file(const SourceFile& file) {
    open_.push_back(fs::weakly_canonical(file.name()));
    const std::string name = absl::StrReplaceAll(file.name(), {{"\"", "?"}, {"\\", "?"}, {"\n", "?"}});
    bool follows_directive = true;
    for (std::string_view rest = file.text(); !rest.empty();) {
      const size_t number = file.physical_line_of(file.text().size() - rest.size());
      const bool is_directive =
          !is_in_comment_ && rest.starts_with('#') && name_length(without_indent(rest.substr(1))) > 0;
      const std::string line = take_line(rest, is_directive);
      if (open_.size() == 1) outer_line_ = number;
      // Between two lines of text, it could be among a macro's arguments.
      if (std::exchange(follows_directive, is_directive) || is_directive)
        out_ += fmt::format("#line {} \"{}\"\n", outer_line_, name);
      if (is_directive) {
        add_directive(without_indent(std::string_view(line).substr(1)));
      } else {
        out_ += fmt::format("\"@{}\" ", open_.size() == 1 ? number : 0);
        add_text(line, {});
      }
      out_ += '\n';
      if (out_.size() > kMaxDisguisedBytes) throw Error("{}: error: it includes too much", file.name());
    }
    if (is_in_comment_) throw Error("{}: error: the C preprocessor finds /* with no */", file.name());
    open_.pop_back();
  }

  [[nodiscard]] const std::string& text() const { return out_; }

 private:
  static std::string take_line(std::string_view& rest, bool is_directive) {
    std::string line;
    while (true) {
      const size_t end = std::min(rest.find('\n'), rest.size());
      line += rest.substr(0, end);
      rest.remove_prefix(std::min(end + 1, rest.size()));
      if (!is_directive || !line.ends_with('\\')) return line;
      line.pop_back();
    }
  }

  // No directive that could name a file is passed on.
  void add_directive(std::string_view line) {
    const std::string_view word = line.substr(0, name_length(line));
    const std::string_view rest = without_indent(line.substr(word.size()));
    if (word == "define") return add_definition(rest.substr(0, rest.find_last_not_of(" \t") + 1));
    if (word == "include") return add_include(rest);
    const std::string condition = as_condition(rest);
    const std::string_view name = rest.substr(0, name_length(rest));
    if (word == "if" || word == "elif") {
      out_ += fmt::format("#{} {}", word, condition);
    } else if (word == "ifdef" || word == "ifndef") {
      out_ += fmt::format("#{} {}", word, name);
    } else if (word == "else" || word == "endif") {
      out_ += fmt::format("#{}", word);
    } else if (word == "undef") {
      out_ += fmt::format("#undef {0}\n#undef IF_{0}", name);
    } else if (word != "pragma" && word != "warning" && word != "line") {
      add_error(word == "error" ? std::string(rest) : fmt::format("there is no directive #{}", word));
    }
  }

  std::string as_condition(std::string_view text) {
    constexpr std::string_view kOperators = "()+-*/%<>=!&|^~?:, \t";
    std::string condition;
    while (!text.empty()) {
      if (text.starts_with("/*")) {
        skip_comment(text);
        condition += ' ';
        continue;
      }
      const size_t length = name_length(text);
      const std::string_view token = text.substr(0, std::max<size_t>(length, 1));
      text.remove_prefix(token.size());
      if (length > 0 && !absl::ascii_isdigit(token[0]) && token != "defined") condition += "IF_";
      condition += length > 0 || kOperators.find(token) != std::string_view::npos ? std::string(token)
                                                                                  : disguised(token);
    }
    return condition;
  }

  void skip_comment(std::string_view& text) {
    const size_t end = text.find("*/", is_in_comment_ ? 0 : 2);
    is_in_comment_ = end == std::string_view::npos;
    text.remove_prefix(is_in_comment_ ? text.size() : end + 2);
  }

  // It counts only where no condition leaves it out.
  void add_error(const std::string& message) {
    out_ += "#error " + absl::StrReplaceAll(message, {{"'", "`"}, {"\"", "`"}, {"/*", "/ *"}}) + " ";
  }

  void add_definition(std::string_view text) {
    size_t head = name_length(text);
    std::set<std::string_view> parameters;
    const std::string name(text.substr(0, head));
    if (text.substr(head).starts_with('(')) {
      functions_.insert(name);
      while (head < text.size() && text[head - 1] != ')') {
        const size_t length = name_length(text.substr(head));
        parameters.insert(text.substr(head, length));
        head += std::max<size_t>(length, 1);
      }
    }
    out_ += fmt::format("#define {}\n#define {} ", as_condition(text), text.substr(0, head));
    is_in_comment_ = false;  // The same text is read again.
    last_names_.emplace(name, add_text(without_indent(text.substr(head)), parameters));
  }

  // It may stand for text that ends with a macro which does.
  [[nodiscard]] bool takes_arguments(std::string_view name) const {
    std::set<std::string_view> seen{name};
    for (std::vector names{name}; !names.empty();) {
      if (functions_.contains(names.back())) return true;
      auto [each, end] = last_names_.equal_range(names.back());
      for (names.pop_back(); each != end; ++each) {
        if (seen.insert(each->second).second) names.emplace_back(each->second);
      }
    }
    return false;
  }

  void add_include(std::string_view text) {
    const size_t end = text.find_first_of("\">", 1);
    if (end == std::string_view::npos) return add_error("#include takes the name of a file, in quotes");
    const std::string name(text.substr(1, end - 1));
    std::vector<fs::path> places{open_.back().parent_path()};
    places.insert(places.end(), folders_.begin(), folders_.end());
    for (const fs::path& place : places) {
      std::error_code error;
      const fs::path path = fs::canonical(place / name, error);
      const auto holds_it = [&](const fs::path& folder) {
        return *path.lexically_relative(fs::weakly_canonical("." / folder)).begin() != "..";
      };
      if (error || !fs::is_regular_file(path) || std::ranges::none_of(folders_, holds_it)) continue;
      if (std::ranges::count(open_, path) > 1 || ++includes_ > kMaxIncludes)
        return add_error(name + " is included too often");
      return add_file(SourceFile(path.string(), read_file(path, kMaxFileBytes), SourceFile::Origin::User));
    }
    if (name != "MachDeps.h")
      return add_error(fmt::format("cannot find {} in the folders of the program", name));
    add_definition("WORD_SIZE_IN_BITS 64");
  }

  // As under GHC, a quote or a prime hides macros until its match or the line's end, but does not hide
  // parameters. Those become strings after the string "#", so that they are not expanded. Returns the last
  // token.
  std::string_view add_text(std::string_view text, const std::set<std::string_view>& parameters) {
    std::string_view token;
    for (char quote = 0; !text.empty();) {
      if (is_in_comment_ || (quote == 0 && text.starts_with("/*"))) {
        skip_comment(text);
        continue;
      }
      const size_t length = name_length(text);
      const bool is_escape = text.starts_with("\\\\") || text.starts_with("\\\"") || text.starts_with("\\'");
      token = text.substr(0, std::max<size_t>(length, is_escape ? 2 : 1));
      text.remove_prefix(token.size());
      const bool is_name = length > 0 && !absl::ascii_isdigit(token[0]);
      const bool is_shown = quote == 0 ? is_name || token == "(" || token == ")" || token == ","
                                       : is_name && parameters.contains(token);
      if (is_shown && quote != 0) out_ += " \"#\" #";
      out_ += is_shown ? fmt::format(" {} ", token) : disguised(token);
      if (token == "\"" || token == "'") quote = quote == 0 ? token[0] : quote == token[0] ? '\0' : quote;
      if (is_shown && without_indent(text).starts_with('(') && takes_arguments(token))
        text = without_indent(text);
    }
    return token;
  }

  std::span<const fs::path> folders_;
  std::vector<fs::path> open_;
  std::set<std::string, std::less<>> functions_;                     // The macros that have parameters.
  std::multimap<std::string, std::string, std::less<>> last_names_;  // Of each definition.
  size_t includes_ = 0;
  size_t outer_line_ = 0;  // An error in an included file is reported at its #include.
  bool is_in_comment_ = false;
  std::string out_;
};

[[noreturn]] void run_mcpp(const Descriptor& input, const Descriptor& output, const Descriptor& errors) {
  for (const auto& [resource, most] :
       {std::pair(RLIMIT_CPU, kMaxSeconds), std::pair(RLIMIT_FSIZE, rlim_t{kMaxDisguisedBytes}),
        std::pair(RLIMIT_CORE, rlim_t{0})}) {
    const rlimit limit{most, most};
    setrlimit(resource, &limit);
  }
  dup2(input.get(), STDIN_FILENO);
  dup2(output.get(), STDOUT_FILENO);
  dup2(errors.get(), STDERR_FILENO);
  environ[0] = nullptr;
  std::vector<std::string> words{"mcpp", "-N", "-P", "-j", "-W0", "-V199901L"};
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  const int failures = mcpp_lib_main(static_cast<int>(words.size()), arguments.data());
  _exit(std::fflush(stdout) == 0 && failures == 0 ? 0 : 1);
}

// In a process of its own, since the library has global state, and a macro can grow without bound.
std::string expand(const std::string& text, const std::string& file_name) {
  const Descriptor input(memfd_create("input", MFD_CLOEXEC));
  const Descriptor output(memfd_create("output", MFD_CLOEXEC));
  const Descriptor errors(memfd_create("errors", MFD_CLOEXEC));
  const auto path_of = [](const Descriptor& file) { return fmt::format("/proc/self/fd/{}", file.get()); };
  std::fflush(stdout);
  const bool is_ready =
      errors.valid() && pwrite(input.get(), text.data(), text.size(), 0) == std::ssize(text);
  const pid_t child = is_ready ? fork() : -1;
  if (child < 0) throw Error("cannot run the C preprocessor: {}", system_reason());
  if (child == 0) run_mcpp(input, output, errors);
  int status = 0;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  const std::string message = read_file(path_of(errors));
  if (!message.empty())
    throw Error("{}", absl::StrReplaceAll(message.substr(0, message.find('\n')),
                                          {{"#error ", ""}, {"<stdin>", file_name}}));
  if (status != 0) throw Error("{}: error: its macros expand to too much", file_name);
  return read_file(path_of(output));
}

// Reads what the operator # has made.
std::string take_string(std::string_view& text) {
  std::string inside;
  size_t at = text.find('"') + 1;
  for (; at + 1 < text.size() && text[at] != '"'; ++at) inside += text[text[at] == '\\' ? ++at : at];
  text.remove_prefix(std::min(at + 1, text.size()));
  return inside;
}

std::string undisguise(std::string_view text) {
  std::string out;
  size_t line = 1;
  while (!text.empty()) {
    const std::string token(text.substr(0, text[0] == '"' ? std::max<size_t>(text.find('"', 1) + 1, 1) : 1));
    text.remove_prefix(token.size());
    const std::string inside = token.substr(1, token.size() - 2);
    if (token.size() == 1) {
      if (!absl::ascii_isspace(token[0])) out += token;
    } else if (inside == "#") {
      out += undisguise(take_string(text));
    } else if (inside == "@0") {
      out += '\n';
      ++line;
    } else if (inside.starts_with('@')) {
      const size_t wanted = std::strtoul(inside.c_str() + 1, nullptr, 10);
      out += wanted > line || wanted == 1 ? std::string(wanted - line, '\n') : "\n" + line_marker(wanted);
      line = wanted;
    } else {
      out += std::ranges::all_of(inside, absl::ascii_isxdigit) ? absl::HexStringToBytes(inside) : token;
    }
  }
  return out;
}

}  // namespace

std::string preprocess(const SourceFile& file, std::span<const fs::path> folders) {
  Disguiser disguiser(folders);
  disguiser.add_file(file);
  return undisguise(expand(disguiser.text(), file.name())) + '\n';
}

}  // namespace lazuli::syntax
