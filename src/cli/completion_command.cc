// lazuli completion. The scripts are made from the parser, so they cannot fall behind it.
#include "cli/commands.h"
#include "cli/format.h"
#include "cli/streams.h"

namespace lazuli::cli {
namespace {

constexpr const char* kZshPreamble = R"(autoload -U +X compinit bashcompinit
(( $+functions[compdef] )) || compinit
bashcompinit
)";

struct CompletionOptions {
  std::string shell;
};

// Appends a `case` arm that lists what may follow each command, and another that descends into it.
void describe(const CLI::App& command, const std::string& path, std::string& words, std::string& paths) {
  std::string options;
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_group().empty()) continue;
    for (const std::string& name : option->get_lnames()) options += " --" + name;
  }
  std::string commands;
  for (const CLI::App* inner : command.get_subcommands({})) {
    if (inner->get_group().empty()) continue;
    commands += " " + inner->get_name();
    paths += fmt::format("|{}/{}", path, inner->get_name());
    describe(*inner, path + "/" + inner->get_name(), words, paths);
  }
  words += fmt::format("    {}) options='{}' commands='{}' ;;\n", path, options, commands);
}

std::string bash_script(const CLI::App& app) {
  std::string words;
  std::string paths;
  describe(app, "lazuli", words, paths);
  return fmt::format(R"script(_lazuli() {{
  local place=lazuli current=${{COMP_WORDS[COMP_CWORD]}} word options commands
  for word in "${{COMP_WORDS[@]:1:$((COMP_CWORD - 1))}}"; do
    case $place/$word in {}) place=$place/$word ;; esac
  done
  case $place in
{}  esac
  [[ $current == -* ]] && commands=$options
  COMPREPLY=($(compgen -W "$commands" -- "$current"))
}}
complete -o default -F _lazuli lazuli
)script",
                     paths.substr(1), words);
}

}  // namespace

void add_completion_command(CLI::App& app) {
  auto [parser, options] = Command<CompletionOptions>(
      app, "completion", "Print a script that makes a shell complete lazuli's commands",
      "  source <(lazuli completion bash)", [&app](const CompletionOptions& given) {
        print((given.shell == "zsh" ? kZshPreamble : "") + bash_script(app));
      });
  parser.add_option("SHELL", options->shell, "The shell")->required()->check(CLI::IsMember({"bash", "zsh"}));
}

}  // namespace lazuli::cli
