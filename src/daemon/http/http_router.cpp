#include "daemon/http/http_router.hpp"

#include <fmt/format.h>

#include <ranges>

#include "api/common/api_json.hpp"
#include "api/common/url_encoding.hpp"

namespace crossflow {
namespace {

constexpr int kStatusMethodNotAllowed = 405;

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (const auto part : std::views::split(text, separator)) parts.emplace_back(part.begin(), part.end());
  return parts;
}

/// Returns the path arguments if `segments` match `pattern`.
std::optional<std::vector<std::string>> match_path(std::string_view pattern,
                                                   const std::vector<std::string_view>& segments) {
  const std::vector<std::string_view> expected = split_text(pattern, '/');
  if (expected.size() != segments.size()) return std::nullopt;
  std::vector<std::string> arguments;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    if (expected[index].starts_with('{')) {
      arguments.push_back(decode_url_component(segments[index]));
    } else if (expected[index] != segments[index]) {
      return std::nullopt;
    }
  }
  return arguments;
}

Result<> parse_query(std::string query, const HttpRoute& route, HttpRequest& request) {
  std::ranges::replace(query, '+', ' ');
  for (const std::string_view pair : split_text(query, '&')) {
    if (pair.empty()) continue;
    const std::size_t separator = pair.find('=');
    const std::string name = decode_url_component(pair.substr(0, separator));
    const auto allows_name = [&](const std::string& allowed) {
      return allowed.ends_with('.') ? name.starts_with(allowed) && name != allowed : name == allowed;
    };
    if (std::ranges::none_of(route.parameters, allows_name)) {
      return make_error(ErrorCode::InvalidArgument, "unknown query parameter \"{}\"; {} {} takes [{}]", name,
                        route.method, route.path, fmt::join(route.parameters, ", "));
    }
    const std::string_view value = separator == std::string_view::npos ? "" : pair.substr(separator + 1);
    if (!request.query.emplace(name, decode_url_component(value)).second) {
      return make_error(ErrorCode::InvalidArgument, "query parameter \"{}\" appears twice", name);
    }
  }
  return {};
}

}  // namespace

std::optional<std::string> HttpRequest::find_parameter(std::string_view name) const {
  const auto entry = query.find(name);
  return entry == query.end() ? std::nullopt : std::optional(entry->second);
}

HttpResponse make_error_response(const Error& error) {
  HttpResponse response{get_http_status(error.code), encode_json(error)};
  if (is_retryable(error.code)) response.headers.emplace_back("Retry-After", std::to_string(kRetryDelay / 1s));
  return response;
}

HttpResponse HttpRouter::handle_request(HttpRequest& request) const {
  const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  const std::string query = request.target.substr(std::min(path.size() + 1, request.target.size()));
  const std::vector<std::string_view> segments = split_text(path, '/');
  std::vector<std::string_view> allowed_methods;
  for (const HttpRoute& route : routes_) {
    std::optional<std::vector<std::string>> arguments = match_path(route.path, segments);
    if (!arguments) continue;
    allowed_methods.push_back(route.method);
    if (route.method != request.method) continue;
    if (!route.admits_tenants && !request.caller.is_operator) {
      return make_error_response(
          {ErrorCode::Unauthenticated, fmt::format("{} {} is for operators only", route.method, route.path)});
    }
    request.path_arguments = std::move(*arguments);
    if (const Result<> parsed = parse_query(query, route, request); !parsed) return make_error_response(parsed.error());
    Result<HttpResponse> response = route.handler(request);
    return response ? std::move(*response) : make_error_response(response.error());
  }
  if (allowed_methods.empty()) return make_error_response({ErrorCode::NotFound, fmt::format("unknown path {}", path)});
  const std::string allowed = fmt::to_string(fmt::join(allowed_methods, ", "));
  HttpResponse response = make_error_response(
      {ErrorCode::InvalidArgument, fmt::format("{} takes {}, not {}", path, allowed, request.method)});
  response.status = kStatusMethodNotAllowed;
  response.headers.emplace_back("Allow", allowed);
  return response;
}

}  // namespace crossflow
