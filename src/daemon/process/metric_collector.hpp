// Groups samples into Prometheus metric families.
#pragma once

#include <fmt/format.h>

#include "api/common/statistic_fields.hpp"

namespace crossflow {

class MetricLabels {
 public:
  MetricLabels(std::initializer_list<std::pair<std::string_view, std::string_view>> labels = {}) {
    for (const auto& [name, value] : labels) add_label(name, value);
  }

  void add_label(std::string_view name, std::string_view value) {
    if (!text_.empty()) text_.pop_back();
    text_.append(text_.empty() ? "{" : ",").append(name).append("=\"");
    for (const char byte : value) {
      if (byte == '\\' || byte == '"' || byte == '\n') text_ += '\\';
      text_ += byte == '\n' ? 'n' : byte;
    }
    text_ += "\"}";
  }
  [[nodiscard]] std::string_view get_text() const { return text_; }

 private:
  std::string text_;
};

/// Writes the text format at once, because prometheus-cpp takes 3 s and 500 MB for the samples of 6,000 satellites.
class MetricCollector {
 public:
  /// `description` must have no backslash and no line break.
  void add_sample(std::string_view name, StatisticKind kind, const char* description, const MetricLabels& labels,
                  double value) {
    const bool is_counter = kind == StatisticKind::Counter;
    const std::string family = fmt::format("crossflow_{}{}", name, is_counter ? "_total" : "");
    const auto [entry, is_new] = family_indexes_.try_emplace(family, families_.size());
    if (is_new) {
      families_.push_back(
          fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family, description, is_counter ? "counter" : "gauge"));
    }
    families_[entry->second] += fmt::format("{}{} {}\n", family, labels.get_text(), value);
  }

  template <typename Record>
  void add_record(std::string_view prefix, const Record& record, const MetricLabels& labels = {}) {
    for (const StatisticField<Record>& field : get_statistic_fields(record)) {
      const double value =
          std::visit([&](auto member) { return static_cast<double>(to_plain_value(record.*member)); }, field.member);
      add_sample(fmt::format("{}_{}", prefix, field.name), field.kind, field.description, labels, value);
    }
  }

  [[nodiscard]] std::string format_text() const {
    std::string text;
    for (const std::string& family : families_) text += family;
    return text;
  }

 private:
  std::vector<std::string> families_;
  std::map<std::string, std::size_t> family_indexes_;
};

}  // namespace crossflow
