#include "testbed/simulator/scaled_summary_codec.hpp"

#include <cstring>
#include <deque>
#include <mutex>
#include <set>

namespace crossflow {
namespace {

/// No node stores an encoded summary, and no link delays one by this many rounds.
constexpr std::size_t kRetainedRoundCount = 256;

/// An encoded summary is a padded key, and its content stays in memory.
class ScaledSummaryCodec final : public SummaryCodec {
 public:
  ScaledSummaryCodec(double scale, std::size_t max_summary_count)
      : scale_(scale), max_summary_count_(max_summary_count) {}

  std::string encode_summary(std::string summary) override {
    std::string encoded(std::max(sizeof(Key), static_cast<std::size_t>(scale_ * summary.size())), '\0');
    const std::lock_guard lock(mutex_);
    const Key key = first_key_ + summaries_.size();
    std::memcpy(encoded.data(), &key, sizeof(key));
    summaries_.push_back(std::move(summary));
    if (summaries_.size() > max_summary_count_) {
      summaries_.pop_front();
      ++first_key_;
    }
    return encoded;
  }

  std::string decode_summary(const std::string& encoded) override {
    Key key = 0;
    std::memcpy(&key, encoded.data(), std::min(sizeof(key), encoded.size()));
    const std::lock_guard lock(mutex_);
    // A zero byte is not a valid message, so the reader counts an evicted summary as malformed.
    return key - first_key_ < summaries_.size() ? summaries_[key - first_key_] : std::string(1, '\0');
  }

 private:
  using Key = std::uint32_t;

  double scale_;
  std::size_t max_summary_count_;
  std::mutex mutex_;
  Key first_key_ = 0;
  std::deque<std::string> summaries_;
};

}  // namespace

std::shared_ptr<SummaryCodec> make_summary_codec(const Scenario& scenario) {
  if (scenario.scale >= 1) return nullptr;
  std::set<std::string> domains;
  for (const ScenarioNode& node : scenario.nodes) domains.insert(node.domain);
  // Before the first election, every satellite is a coordinator.
  return std::make_shared<ScaledSummaryCodec>(scenario.scale,
                                              kRetainedRoundCount * domains.size() + 16 * scenario.nodes.size());
}

}  // namespace crossflow
