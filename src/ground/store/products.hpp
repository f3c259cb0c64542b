// The products to which releases belong.
#pragma once

#include "ground/store/ledger_record.hpp"

namespace crossflow {

struct Product {
  std::string id;
  std::size_t file_count = 0;

  auto operator<=>(const Product&) const = default;
};

std::optional<Product> find_product(const ReleaseInfo& release);
/// `replaced_ids` maps a file ID to the one that it replaces, and `names` to its name. A file that was not delivered
/// can have replaced a member itself, so its replacement counts as one with any member of the same name.
std::size_t count_distinct_files(const std::vector<std::string>& file_ids,
                                 const std::map<std::string, std::string>& replaced_ids,
                                 const std::map<std::string, std::string>& names);

}  // namespace crossflow
