// The options of the commands in docs/receiving.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

struct ReleaseOptions {
  std::vector<std::string> stores;
  std::optional<std::string> catalog;  ///< Replaces the one that the first store names.
  // A ground node's API, for a user without access to the catalog.
  std::optional<std::string> socket_path;
  std::optional<std::string> api_url;
  std::string token_path;
  std::optional<std::string> tenant;  ///< nullopt selects every tenant.
  std::vector<std::string> file_ids;  ///< Empty selects every release.
  bool is_json = false;
  bool should_follow = false;
  // As for parse_time_option().
  std::optional<std::string> start_time;
  std::optional<std::string> end_time;
  std::optional<std::string> satellite;
  std::optional<std::string> product;
  std::vector<std::string> metadata;  ///< Each is KEY=VALUE.
  std::optional<std::string> cursor_path;
  std::string ca_certificate_path;
  /// Verifies this manifest and `file_path` instead of a store.
  std::optional<std::string> manifest_path;
  std::string file_path;
  /// Also copies each verified file to TENANT/FILE_ID/NAME in this directory.
  std::optional<std::string> output_directory;
  bool skips_removed = false;  ///< A release whose file is gone is no failure.
  bool is_tree = false;        ///< Omits FILE_ID from that path.

  // For deliver_releases().
  std::optional<std::string> destination;
  std::optional<std::string> aws_profile;
  std::optional<std::string> webhook_url;
  std::string webhook_secret_path;
  bool should_repeat = false;
  bool should_abandon = false;
  bool should_forget_mounts = false;
  std::optional<std::string> content_retention;
  std::string product_timeout = "24h";

  // For `releases serve`.
  std::string listen_address = "127.0.0.1:8471";
  std::string token_directory;
  std::vector<std::string> host_names;

  bool is_prometheus = false;  ///< For report_backlog().
};

}  // namespace crossflow
