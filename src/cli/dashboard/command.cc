// lazuli dashboard
#include <absl/strings/escaping.h>
#include <civetweb.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <mutex>

#include "cli/commands.h"
#include "cli/dashboard/assets.h"
#include "cli/dashboard/pages.h"
#include "cli/streams.h"

namespace lazuli::cli {
namespace {

constexpr size_t kTokenBytes = 16;
constexpr std::string_view kHeaders =
    "Cache-Control: no-store\r\n"
    "Connection: close\r\n"
    "Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'\r\n"
    "Referrer-Policy: no-referrer\r\n"
    "X-Content-Type-Options: nosniff\r\n";

struct DashboardOptions {
  ClusterOption cluster;
  uint16_t port = 0;
};

struct Response {
  int code = 200;
  std::string_view type;
  std::string body;
};

// Others on this machine can connect too, so every path begins with a token. A cookie would not do: a browser
// sends it to all ports of its host.
class Site {
 public:
  explicit Site(const net::ClusterConfig& config) : pages_(config) {
    std::string token(kTokenBytes, '\0');
    LAZULI_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(token.data()), kTokenBytes) == 1);
    root_ = "/" + absl::BytesToHexString(token) + "/";
  }

  [[nodiscard]] const std::string& root() const { return root_; }

  // On any of the server's threads.
  Response respond(const mg_request_info& request) {
    std::string_view path = request.local_uri == nullptr ? "" : request.local_uri;
    if (path.size() < root_.size() || CRYPTO_memcmp(path.data(), root_.data(), root_.size()) != 0)
      return {403, "text/plain", "Use the whole address that `lazuli dashboard` printed.\n"};
    path.remove_prefix(root_.size());
    if (std::string_view(request.request_method) != "GET")
      return {405, "text/plain", "This page only shows.\n"};
    if (path == "page.css") return {200, "text/css", std::string(kStyle)};
    if (path == "page.js") return {200, "text/javascript", std::string(kScript)};
    if (path == "icon.svg") return {200, "image/svg+xml", std::string(kIcon)};
    const std::lock_guard lock(mutex_);
    if (path.empty()) return {200, "text/html", pages_.cluster()};
    if (path == "job") return {200, "text/html", pages_.job(name_in(request.query_string))};
    return {404, "text/plain", "There is no such page.\n"};
  }

 private:
  static std::string name_in(const char* query) {
    const size_t size = query == nullptr ? 0 : std::strlen(query);
    std::string name(size + 1, '\0');
    name.resize(std::max(0, mg_get_var(query, size, "name", name.data(), name.size())));
    return name;
  }

  std::string root_;
  std::mutex mutex_;
  Pages pages_;
};

int handle(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const auto [code, type, body] = static_cast<Site*>(request.user_data)->respond(request);
  const std::string message =
      fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}; charset=utf-8\r\nContent-Length: {}\r\n{}\r\n{}", code,
                  mg_get_response_code_text(connection, code), type, body.size(), kHeaders, body);
  mg_write(connection, message.data(), message.size());
  return code;
}

void dashboard(const DashboardOptions& options) {
  const net::ClusterConfig config = options.cluster.load();
  // A wrong connection file fails here, with the usual exit code.
  store::Client(config).nodes();
  Site site(config);
  const std::string address = fmt::format("127.0.0.1:{}", options.port);
  // A browser opens connections ahead of its need, and each holds a thread until it is timed out.
  std::array<const char*, 7> settings{"listening_ports",    address.c_str(), "num_threads", "16",
                                      "request_timeout_ms", "5000",          nullptr};
  const mg_callbacks callbacks{.begin_request = handle};
  const std::unique_ptr<mg_context, decltype(&mg_stop)> server(mg_start(&callbacks, &site, settings.data()),
                                                               mg_stop);
  mg_server_port port{};
  if (!server || mg_get_server_ports(server.get(), 1, &port) != 1)
    throw Error("cannot listen at {}: the port is in use, or is not allowed", address);
  print(fmt::format("http://127.0.0.1:{}{}\n", port.port, site.root()));
  while (true) pause();
}

}  // namespace

void add_dashboard_command(CLI::App& app) {
  const auto [parser, options] = Command<DashboardOptions>(
      app, "dashboard", "Serve a web page of the cluster and your jobs on this machine, until interrupted",
      "  lazuli dashboard --port 8080", dashboard);
  parser.add_option("--port", options->port, "The port on loopback. The default is any free one")
      ->type_name("N");
  options->cluster.add_to(parser);
}

}  // namespace lazuli::cli
