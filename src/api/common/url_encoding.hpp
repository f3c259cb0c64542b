// Percent-encoding of one path segment, or of one name or value of a query.
#pragma once

#include <string>
#include <string_view>

namespace crossflow {

std::string encode_url_component(std::string_view text);
std::string decode_url_component(std::string_view text);

}  // namespace crossflow
