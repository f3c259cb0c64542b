#include "ground/store/products.hpp"

#include <set>

#include "base/core/field_parser.hpp"
#include "base/naming/product_metadata.hpp"

namespace crossflow {

std::optional<Product> find_product(const ReleaseInfo& release) {
  if (!release.metadata.contains(kProductIdKey) || !release.metadata.contains(kProductFileCountKey))
    return std::nullopt;
  Product product{release.metadata.at(kProductIdKey)};
  std::string_view count = release.metadata.at(kProductFileCountKey);
  return validate_file_id(product.id) && take_number(count, ' ', product.file_count) ? std::optional(product)
                                                                                     : std::nullopt;
}

std::size_t count_distinct_files(const std::vector<std::string>& file_ids,
                                 const std::map<std::string, std::string>& replaced_ids,
                                 const std::map<std::string, std::string>& names) {
  std::map<std::string, std::set<std::string>> names_by_original_id;
  for (const std::string& member_id : file_ids) {
    std::string file_id = member_id;
    for (std::size_t depth = 0; depth < replaced_ids.size() && replaced_ids.contains(file_id); ++depth)
      file_id = replaced_ids.at(file_id);
    std::set<std::string>& chain_names = names_by_original_id[file_id];
    if (names.contains(member_id)) chain_names.insert(names.at(member_id));
  }
  std::size_t file_count = 0;
  std::set<std::string> counted_names;
  for (const std::string& file_id : file_ids) {
    auto chain = names_by_original_id.extract(file_id);
    if (!chain) continue;
    ++file_count;
    counted_names.merge(chain.mapped());
  }
  for (auto& [original_id, chain_names] : names_by_original_id) {
    counted_names.merge(chain_names);  // It leaves the duplicates in chain_names.
    if (chain_names.empty()) ++file_count;
  }
  return file_count;
}

}  // namespace crossflow
