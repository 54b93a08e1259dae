#include "store/result_writer.h"

namespace lazuli::store {

ResultWriter::ResultWriter(Executor& executor, ReplicaCaller& caller, const RootOrder& order,
                           const std::function<void()>& on_room)
    : output_(executor, caller, ChunkWriter::Stream::kResult, order.job(), ReplicaCaller::kForever, on_room),
      pages_(executor, caller, ChunkWriter::Stream::kPages, order.job(), ReplicaCaller::kForever, on_room) {
  output_.stamp(order.epoch());
  pages_.stamp(order.epoch());
}

void ResultWriter::resume(Manifest manifest) {
  Manifest pages = manifest.written().pages();
  std::string last_page = std::exchange(*pages.mutable_tail(), {});
  pages.set_size_bytes(pages.size_bytes() - last_page.size());
  pages.set_folder(manifest.folder());
  splitter_.resume(manifest.written(), pages.chunks_size(), std::move(last_page));
  pages_.resume(std::move(pages));
  manifest.clear_written();
  output_.resume(std::move(manifest));
}

Manifest ResultWriter::so_far() const {
  Manifest manifest = output_.so_far();
  if (splitter_.other_bytes() == 0) return manifest;
  Manifest& pages = *(*manifest.mutable_written() = splitter_.files()).mutable_pages() = pages_.so_far();
  pages.clear_folder();
  pages.set_tail(splitter_.last_page());
  pages.set_size_bytes(pages.size_bytes() + pages.tail().size());
  return manifest;
}

std::function<bool()> ResultWriter::are_stored() const {
  return [output = output_.are_stored(), pages = pages_.are_stored()] { return output() && pages(); };
}

Task<Manifest> ResultWriter::finish() {
  pages_.append(splitter_.last_page());
  Manifest manifest = co_await output_.finish();
  if (!splitter_.has_files()) co_return manifest;
  Files& files = *manifest.mutable_written() = splitter_.files();
  *files.mutable_pages() = co_await pages_.finish();
  files.mutable_pages()->clear_folder();
  co_return manifest;
}

}  // namespace lazuli::store
