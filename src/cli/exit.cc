#include "cli/exit.h"

#include <absl/strings/escaping.h>

#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/passing_error.h"
#include "cli/format.h"
#include "store/store_error.h"

namespace lazuli::cli {
namespace {

struct Failure {
  std::string message;
  bool may_pass = false;
  std::string key;
};

Failure& last_failure() {
  static Failure failure;
  return failure;
}

}  // namespace

// A compiler's message begins with its position, where editors look for it.
int report(std::string_view message, int code) {
  if (message.empty()) return code;
  last_failure().message = printable_lines(message);
  const bool positioned = message.substr(0, message.find('\n')).find(": error") != std::string_view::npos;
  const std::string text = fmt::format("{}{}{}", positioned ? "" : "lazuli: ", printable_lines(message),
                                       message.ends_with('\n') ? "" : "\n");
  std::fwrite(text.data(), 1, text.size(), stderr);
  return code;
}

int exit_code_of(const std::exception& error) {
  if (const auto* exit = dynamic_cast<const ExitError*>(&error)) return exit->code();
  if (const auto* store = dynamic_cast<const store::StoreError*>(&error)) return store->exit_code();
  return may_pass(error) ? kUnavailable : kFailed;
}

bool may_pass(const std::exception& error) {
  if (const auto* store = dynamic_cast<const store::StoreError*>(&error))
    return store->kind() == store::StoreError::Kind::kUnavailable;
  return dynamic_cast<const PassingError*>(&error) != nullptr;
}

int report(const std::exception& error) {
  if (*error.what() != '\0') last_failure().may_pass = may_pass(error);
  return report(error.what(), exit_code_of(error));
}

void note_key_to_repeat(const std::string& key) { last_failure().key = key; }

void write_report(int descriptor, int code) {
  const Failure& failure = last_failure();
  const Json line{{"exit", code},
                  {"may_pass", code != 0 && failure.may_pass},
                  {"message", failure.message},
                  {"key_base64", absl::Base64Escape(failure.key)}};
  dprintf(descriptor, "%s\n", json_text(line, -1).c_str());
}

}  // namespace lazuli::cli
