// Writes a server's log to standard error without ever blocking the server, whether that is a pipe that
// nobody reads or a file on a stalled disk. Thread-safe.
//
// A thread of its own does the writing. A caller waits a moment for its line, so that a crash loses none, but
// not while earlier lines are waiting. Once too many are, new ones are dropped, and a later line says how
// many.
#pragma once

#include <spdlog/sinks/base_sink.h>

#include <memory>
#include <mutex>

namespace lazuli::cli {

class LogWriter final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // Throws Error.
  LogWriter();
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;
  // Gives the last lines a little time.
  ~LogWriter() override;

 private:
  class Backlog;

  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override {}
  std::string line_of(const spdlog::details::log_msg& message);

  std::shared_ptr<Backlog> backlog_;  // The thread may outlive this.
  size_t dropped_ = 0;
};

}  // namespace lazuli::cli
