#include "cli/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "cli/format.h"
#include "cli/log_writer.h"

namespace lazuli::cli {
namespace {

// Writes one of a message's strings as a JSON string.
template <spdlog::string_view_t spdlog::details::log_msg::* kField>
class Quoted : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& out) override {
    out.append(json_text(std::string((message.*kField).data(), (message.*kField).size()), -1));
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<Quoted>();
  }
};

// A message may quote a user, who must not be able to forge a line or to reach a terminal.
class Printable : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& out) override {
    out.append(printable({message.payload.data(), message.payload.size()}));
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<Printable>();
  }
};

void start_log(const std::string& process, const std::string& level, const std::string& format,
               spdlog::sink_ptr sink) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<Quoted<&spdlog::details::log_msg::payload>>('*');
  formatter->add_flag<Quoted<&spdlog::details::log_msg::logger_name>>('~');
  formatter->add_flag<Printable>('v');
  formatter->set_pattern(format == "json"
                             ? R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l","process":%~,"message":%*})"
                             : "%Y-%m-%dT%T.%fZ %n %l: %v");
  auto logger = std::make_shared<spdlog::logger>(process, std::move(sink));
  logger->set_formatter(std::move(formatter));
  logger->set_level(spdlog::level::from_str(level));
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace

void start_command_log() {
  start_log("lazuli", "warn", "text", std::make_shared<spdlog::sinks::stderr_sink_mt>());
}

void start_server_log(const std::string& process, const std::string& level, const std::string& format) {
  start_log(process, level, format, std::make_shared<LogWriter>());
}

}  // namespace lazuli::cli
