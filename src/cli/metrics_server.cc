#include "cli/metrics_server.h"

#include <absl/cleanup/cleanup.h>
#include <prometheus/metric_family.h>

#include <algorithm>
#include <csignal>

namespace lazuli::cli {
namespace {

using prometheus::MetricFamily;

class Source : public prometheus::Collectable {
 public:
  explicit Source(std::function<Metrics()> collect) : collect_(std::move(collect)) {}

  [[nodiscard]] std::vector<MetricFamily> Collect() const override {
    std::vector<MetricFamily> families;
    for (const Metric& metric : collect_()) {
      const std::string name = "lazuli_" + metric.name;
      auto family = std::ranges::find(families, name, &MetricFamily::name);
      if (family == families.end()) {
        const auto type =
            name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
        family = families.insert(family, {name, metric.help, type, {}});
      }
      prometheus::ClientMetric& sample = family->metric.emplace_back();
      sample.counter.value = sample.gauge.value = metric.value;
      for (const auto& [label, value] : metric.labels) sample.label.push_back({label, value});
    }
    return families;
  }

 private:
  std::function<Metrics()> collect_;
};

}  // namespace

MetricsServer::MetricsServer(const net::Address& address, std::function<Metrics()> collect)
    : source_(std::make_shared<Source>(std::move(collect))) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const absl::Cleanup restore = [&before] { pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  try {
    // A connection holds a thread until it has sent its request, so an idle one must not hold it for long.
    exposer_ = std::make_unique<prometheus::Exposer>(std::vector<std::string>{
        "listening_ports", address.str(), "num_threads", "8", "request_timeout_ms", "500"});
  } catch (const std::exception&) {
    throw Error("cannot serve metrics at {}: the address is in use, or is not this machine's", address.str());
  }
  exposer_->RegisterCollectable(source_);
}

}  // namespace lazuli::cli
