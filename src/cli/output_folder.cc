#include "cli/output_folder.h"

#include <map>

#include "cli/format.h"
#include "store/output_splitter.h"

namespace lazuli::cli {

namespace fs = std::filesystem;

void add_output_dir_option(CLI::App& parser, std::string& folder) {
  parser
      .add_option(
          "--output-dir", folder,
          "Put the files that the job wrote here" + (folder.empty() ? "" : ". The default is " + folder))
      ->type_name("DIR")
      ->check([](const std::string& given) { return given.empty() ? "it is empty" : ""; });
}

OutputFolder::~OutputFolder() {
  delivery_.reset();
  // That fails unless it is empty.
  if (std::error_code ignored; is_new_) fs::remove(folder_, ignored);
}

std::string OutputFolder::name_of(uint32_t number) const { return fmt::format("{}-{}", lists_, number); }

void OutputFolder::append(uint32_t number, std::string_view bytes) {
  if (!delivery_) {
    is_new_ = !fs::exists(fs::symlink_status(folder_));
    delivery_.emplace(folder_);
  }
  delivery_->append(name_of(number), bytes);
}

// Files that are written in turns have many small pieces.
void OutputFolder::add_page(std::string_view page) {
  std::map<uint32_t, std::string> files;
  store::for_each_piece(page, [&](uint32_t number, std::string_view bytes) { files[number] += bytes; });
  for (const auto& [number, bytes] : files) append(number, bytes);
}

void OutputFolder::add_list(const store::Files& files, const fs::path& subfolder) {
  for (const store::Files::File& file : files.list()) {
    store::check_file_path(file.path());
    if (file.size_bytes() == 0) append(file.number(), {});
    if (!delivery_ || delivery_->size_of(name_of(file.number())) != file.size_bytes())
      throw Error("the file {} did not come whole", printable(file.path()));
    moves_.push_back({name_of(file.number()), subfolder / file.path()});
  }
  ++lists_;
}

void OutputFolder::fetch(store::Client& client, const Hash& job, const store::Files& files,
                         const fs::path& subfolder) {
  client.pages(job, files, [&](std::string_view page) { add_page(page); });
  add_list(files, subfolder);
}

void OutputFolder::finish() {
  if (delivery_) delivery_->replace(moves_);
}

}  // namespace lazuli::cli
