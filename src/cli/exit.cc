#include "cli/exit.h"

#include <cstdio>

#include "cli/format.h"
#include "store/store_error.h"

namespace lazuli::cli {

// A compiler's message begins with its position, where editors look for it.
int report(std::string_view message, int code) {
  if (message.empty()) return code;
  const bool positioned = message.substr(0, message.find('\n')).find(": error") != std::string_view::npos;
  const std::string text = fmt::format("{}{}{}", positioned ? "" : "lazuli: ", printable_lines(message),
                                       message.ends_with('\n') ? "" : "\n");
  std::fwrite(text.data(), 1, text.size(), stderr);
  return code;
}

int exit_code_of(const std::exception& error) {
  if (const auto* exit = dynamic_cast<const ExitError*>(&error)) return exit->code();
  if (const auto* store = dynamic_cast<const store::StoreError*>(&error)) return store->exit_code();
  return kFailed;
}

int report(const std::exception& error) { return report(error.what(), exit_code_of(error)); }

}  // namespace lazuli::cli
