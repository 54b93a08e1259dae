// Standard input and output as callers hand them over: perhaps closed, and perhaps set not to block.
#pragma once

#include <fmt/format.h>
#include <sys/types.h>

#include <cstdint>
#include <cstdio>
#include <span>
#include <string>
#include <string_view>

namespace lazuli::cli {

// Call this first, so that no file or socket takes the place of a closed stream.
void reserve_standard_streams();

// As read(2), but it waits for input.
ssize_t read_input(std::span<char> buffer);
// 0 unless the input is a regular file.
uint64_t input_bytes_left();
// Throws Error.
void print(std::string_view text);
// Call this last. Throws Error if the output has not taken all that was printed.
void finish_output();
[[nodiscard]] bool has_printed();
// As save_file, with the mode that the shell's > would give. Throws Error.
void save_output(const std::string& path, std::string_view text);

// Writes to standard error. A remark that cannot be written costs neither a result nor the exit code.
template <typename... Values>
void tell(fmt::format_string<Values...> format, Values&&... values) {
  const std::string text = fmt::format(format, std::forward<Values>(values)...);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

// The same, for code that takes a FILE.
std::FILE* input_file();

}  // namespace lazuli::cli
