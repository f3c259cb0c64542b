#include "api/url_encoding.hpp"

#include <curl/curl.h>

#include <memory>

namespace crossflow {

using CurlString = std::unique_ptr<char, decltype(&curl_free)>;

// libcurl takes a length of 0 to mean a null-terminated string.

std::string encode_url_component(std::string_view text) {
  if (text.empty()) return {};
  return CurlString(curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free).get();
}

std::string decode_url_component(std::string_view text) {
  if (text.empty()) return {};
  int size = 0;
  const CurlString decoded(curl_easy_unescape(nullptr, text.data(), static_cast<int>(text.size()), &size), curl_free);
  return {decoded.get(), static_cast<std::size_t>(size)};
}

}  // namespace crossflow
