#include "base/core/text_search.hpp"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <clocale>
#include <cwctype>

namespace crossflow {
namespace {

/// Omits the bytes that are not valid UTF-8.
std::wstring fold_case(std::string_view text) {
  static auto* const kLocale = [] {
    auto* const locale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
    return locale != nullptr ? locale : ::newlocale(LC_CTYPE_MASK, "C", nullptr);
  }();
  std::wstring folded = boost::locale::conv::utf_to_utf<wchar_t>(text.begin(), text.end());
  for (wchar_t& character : folded) character = static_cast<wchar_t>(::towupper_l(character, kLocale));
  return folded;
}

}  // namespace

bool matches_search(std::initializer_list<std::string_view> fields, std::string_view text) {
  const auto to_lower = [](char byte) { return byte >= 'A' && byte <= 'Z' ? byte - 'A' + 'a' : byte; };
  const bool is_ascii = std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
  const std::wstring folded_text = is_ascii ? L"" : fold_case(text);
  return text.empty() || std::ranges::any_of(fields, [&](std::string_view field) {
           if (folded_text.empty()) return !std::ranges::search(field, text, {}, to_lower, to_lower).empty();
           return fold_case(field).find(folded_text) != std::wstring::npos;
         });
}

}  // namespace crossflow
