// Groups samples into Prometheus metric families.
#pragma once

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "api/common/statistic_fields.hpp"

namespace crossflow {

using MetricLabels = std::vector<prometheus::ClientMetric::Label>;

class MetricCollector {
 public:
  void add_sample(std::string_view name, StatisticKind kind, const char* description, const MetricLabels& labels,
                  double value) {
    const bool is_counter = kind == StatisticKind::Counter;
    const auto [entry, is_new] =
        family_indexes_.try_emplace(fmt::format("crossflow_{}{}", name, is_counter ? "_total" : ""), families_.size());
    if (is_new)
      families_.push_back(
          {entry->first, description, is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
    prometheus::ClientMetric& sample = families_[entry->second].metric.emplace_back();
    sample.label = labels;
    sample.counter.value = sample.gauge.value = value;
  }

  template <typename Record>
  void add_record(std::string_view prefix, const Record& record, const MetricLabels& labels = {}) {
    for (const StatisticField<Record>& field : get_statistic_fields(record)) {
      const double value =
          std::visit([&](auto member) { return static_cast<double>(to_plain_value(record.*member)); }, field.member);
      add_sample(fmt::format("{}_{}", prefix, field.name), field.kind, field.description, labels, value);
    }
  }

  [[nodiscard]] std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, std::size_t> family_indexes_;
};

}  // namespace crossflow
