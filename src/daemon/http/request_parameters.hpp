// Typed query parameters and long polls, for the handlers of routes.
#pragma once

#include <charconv>

#include "api/common/api_types.hpp"
#include "daemon/http/http_router.hpp"

namespace crossflow {

/// How soon a long poll ends after its client has left.
inline constexpr Duration kAbandonCheckInterval = 1s;

inline Result<std::string> get_required_parameter(const HttpRequest& request, std::string_view name) {
  if (std::optional<std::string> value = request.find_parameter(name)) return std::move(*value);
  return make_error(ErrorCode::InvalidArgument, "the query parameter \"{}\" is required", name);
}

template <typename Number>
Result<Number> get_number_parameter(const HttpRequest& request, std::string_view name, Number fallback,
                                    Number maximum) {
  const std::optional<std::string> text = request.find_parameter(name);
  if (!text) return fallback;
  Number value{};
  const auto [end, error] = std::from_chars(text->data(), text->data() + text->size(), value);
  if (error == std::errc() && end == text->data() + text->size() && value >= Number{} && value <= maximum) return value;
  return make_error(ErrorCode::InvalidArgument, "{} is \"{}\"; expected a number from 0 to {}", name, *text, maximum);
}

/// Repeats `wait_until` until it returns true, the request's timeout passes or the client leaves.
inline Result<> run_long_poll(const HttpRequest& request,
                              const std::function<Result<bool>(TimePoint deadline)>& wait_until) {
  ASSIGN_OR_RETURN(const double seconds,
                   get_number_parameter(request, "timeout_s", 0.0, to_seconds(kMaxLongPollTimeout)));
  const TimePoint deadline = TimePoint::clock::now() + from_seconds(seconds);
  while (true) {
    ASSIGN_OR_RETURN(const bool is_done,
                     wait_until(std::min(deadline, TimePoint::clock::now() + kAbandonCheckInterval)));
    if (is_done || TimePoint::clock::now() >= deadline || request.is_abandoned()) return {};
  }
}

}  // namespace crossflow
