#include <nlohmann/json.hpp>

#include "fleet/contact_plan/dtn_plan.hpp"

namespace crossflow {
namespace {

using Json = nlohmann::json;

constexpr int kMaxDepth = 32;
/// The file does not state its kind of time. No plan is 31 years long, and none starts before September 2001.
constexpr std::int64_t kMinUnixTime = 1'000'000'000;

/// As in HDTN, a missing field is 0 and a number may be quoted.
template <typename Integer>
Result<Integer> read_field(const Json& element, const char* name) {
  const auto field = element.find(name);
  if (field == element.end()) return 0;
  const Json value = field->is_string()
                         ? Json::parse(field->get_ref<const std::string&>(), nullptr, /*allow_exceptions=*/false)
                         : *field;
  if (value.is_number_unsigned() && std::in_range<Integer>(value.get<std::uint64_t>())) return value.get<Integer>();
  const double number = value.is_number_float() ? value.get<double>() : -1;
  if (number >= 0 && number < static_cast<double>(std::numeric_limits<Integer>::max()) && number == std::floor(number))
    return static_cast<Integer>(number);
  return make_error(ErrorCode::InvalidArgument, "{} is {:.40}, expected an integer from 0 to {}", name, field->dump(),
                    std::numeric_limits<Integer>::max());
}

Result<> add_contact(const Json& element, std::uint32_t position, DtnPlan& plan) {
  if (!element.contains("source") || !element.contains("dest")) {
    return make_error(ErrorCode::InvalidArgument, "it is not an object with the fields source and dest");
  }
  ASSIGN_OR_RETURN(const auto source, read_field<DtnNodeNumber>(element, "source"));
  ASSIGN_OR_RETURN(const auto destination, read_field<DtnNodeNumber>(element, "dest"));
  plan.nodes.insert({source, destination});
  DtnContact contact{.is_reversed = source > destination, .position = position};
  ASSIGN_OR_RETURN(contact.start_s, read_field<std::uint32_t>(element, "startTime"));
  ASSIGN_OR_RETURN(contact.end_s, read_field<std::uint32_t>(element, "endTime"));
  ASSIGN_OR_RETURN(contact.light_time_s, read_field<std::uint32_t>(element, "owlt"));
  const bool has_bit_rate = element.contains("rateBitsPerSec");
  ASSIGN_OR_RETURN(const auto rate, read_field<std::uint64_t>(element, has_bit_rate ? "rateBitsPerSec" : "rate"));
  if (rate > 0) contact.rate_mbps = static_cast<double>(rate) / (has_bit_rate ? 1e6 : 1);
  plan.has_unix_times |= contact.start_s >= kMinUnixTime;
  plan.contacts[std::minmax(source, destination)].push_back(contact);
  return {};
}

}  // namespace

Result<DtnPlan> parse_hdtn_plan(std::istream& input) {
  using enum Json::parse_event_t;
  DtnPlan plan{.position_name = "contact"};
  bool is_in_contacts = false;
  // Each element is discarded once it is converted, so that no tree of the whole file is built.
  const auto handle_event = [&](int depth, Json::parse_event_t event, const Json& parsed) {
    if (depth > kMaxDepth) throw std::length_error(fmt::format("the nesting exceeds {} levels", kMaxDepth));
    if (depth == 1 && event == key) is_in_contacts = parsed == "contacts";
    if (depth != 2 || (event != object_end && event != array_end && event != value)) return true;
    if (!is_in_contacts) return false;
    const auto position = static_cast<std::uint32_t>(++plan.contact_count);
    if (const Result<> result = add_contact(parsed, position, plan); !result)
      plan.record_skip(position, result.error().message);
    return false;
  };
  try {
    const Json root = Json::parse(input, handle_event);
    if (root.contains("contacts") && root["contacts"].is_array()) return plan;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::InvalidArgument, "invalid JSON: {:.300}", exception.what());
  }
  return make_error(ErrorCode::InvalidArgument, "expected a JSON object with the array \"contacts\"");
}

}  // namespace crossflow
