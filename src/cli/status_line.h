// One line on a terminal, written over again and again, and gone afterwards.
#pragma once

#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <string>

namespace lazuli::cli {

class StatusLine {
 public:
  explicit StatusLine(bool wanted) : shown_(wanted && isatty(STDERR_FILENO) == 1) {}
  StatusLine(const StatusLine&) = delete;
  StatusLine& operator=(const StatusLine&) = delete;
  ~StatusLine() { show(""); }

  void set_hidden(bool hidden) { hidden_ = hidden; }
  void show(std::string text) const {
    if (!shown_ || hidden_) return;
    winsize size{};
    if (ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 && text.size() >= size.ws_col) {
      text.resize(size.ws_col - 1);
    }
    std::fputs(("\r" + text + "\x1b[K").c_str(), stderr);
  }

 private:
  bool shown_;
  bool hidden_ = false;
};

}  // namespace lazuli::cli
