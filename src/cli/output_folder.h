// The files that jobs have written, on their way into a user's folder. None arrives unless all have come
// whole. All throw Error.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/delivery.h"
#include "store/client.h"

namespace lazuli::cli {

// `folder` has the default, if there is one.
void add_output_dir_option(CLI::App& parser, std::string& folder);

class OutputFolder {
 public:
  // It is made only once there is a file.
  explicit OutputFolder(std::filesystem::path folder) : folder_(std::move(folder)) {}
  ~OutputFolder();

  // One job's files are all its pages, and then their list.
  void add_page(std::string_view page);
  void add_list(const store::Files& files, const std::filesystem::path& subfolder = {});
  void fetch(store::Client& client, const Hash& job, const store::Files& files,
             const std::filesystem::path& subfolder = {});

  // Replaces files of the same paths.
  void finish();

 private:
  void append(uint32_t number, std::string_view bytes);
  [[nodiscard]] std::string name_of(uint32_t number) const;

  std::filesystem::path folder_;
  bool is_new_ = false;
  std::optional<Delivery> delivery_;
  size_t lists_ = 0;
  std::vector<Delivery::Move> moves_;
};

}  // namespace lazuli::cli
