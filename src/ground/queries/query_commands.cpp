#include "ground/queries/query_commands.hpp"

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "api/client/progress_text.hpp"
#include "api/client/remote_status.hpp"
#include "api/tenant_access/tenant_group.hpp"
#include "base/core/posix.hpp"
#include "fleet/pages/common/access_token.hpp"
#include "fleet/pages/common/page_assets.hpp"
#include "ground/queries/release_api.hpp"
#include "ground/queries/release_output.hpp"
#include "ground/queries/release_verifier.hpp"
#include "ground/queries/usage_output.hpp"

namespace crossflow {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr char kPage[] =
#include "ground/queries/page.inc"
    ;
constexpr char kScript[] =
#include "ground/queries/script.inc"
    ;

Result<ReleaseFilter> parse_filter(const ReleaseOptions& options) {
  if (!options.file_ids.empty() && !options.tenant)
    return make_error(ErrorCode::InvalidArgument, "a file ID needs --tenant");
  ReleaseFilter filter{.tenant = options.tenant, .satellite = options.satellite, .product = options.product};
  ASSIGN_OR_RETURN(filter.period, parse_period(options.start_time, options.end_time));
  for (const std::string& entry : options.metadata) {
    const std::size_t key_size = entry.find('=');
    if (key_size == std::string::npos ||
        !filter.metadata.emplace(entry.substr(0, key_size), entry.substr(key_size + 1)).second)
      return make_error(ErrorCode::InvalidArgument, "--metadata is {:?}, expected KEY=VALUE, once for each key", entry);
  }
  return filter;
}

Result<> print_releases(const std::vector<ListedRelease>& releases, const ReleaseOptions& options) {
  for (const ListedRelease& release : releases)
    fmt::print("{}", format_release(release.record, release.get_location(), options.is_json));
  if (std::fflush(stdout) != 0) return make_errno_error(ErrorCode::Io, "cannot write to standard output");
  return {};
}

/// With --follow, a command outlasts an outage.
bool should_retry(const Error& error, const ReleaseOptions& options) {
  return options.should_follow && error.code != ErrorCode::InvalidArgument && error.code != ErrorCode::Conflict &&
         error.code != ErrorCode::Unauthenticated;
}

/// With --follow, returns once every named file ID is released.
Result<> list_named_releases(ReleaseSource& source, const ReleaseOptions& options) {
  std::set<std::string> file_ids(options.file_ids.begin(), options.file_ids.end());
  for (std::string last_warning;; std::this_thread::sleep_for(kPollInterval)) {
    std::vector<ListedRelease> releases;
    Result<> outcome;
    for (const std::string& file_id : std::set(file_ids)) {
      if (auto release = source.read_release({*options.tenant, file_id})) {
        releases.push_back(std::move(*release));
        file_ids.erase(file_id);
      } else if (should_retry(release.error(), options)) {
        if (release.error().code != ErrorCode::NotFound)
          warn_about_retry(tl::make_unexpected(release.error()), last_warning);
      } else if (outcome) {
        outcome = tl::make_unexpected(release.error());
      } else {
        fmt::print(stderr, "crossflow: {}\n", release.error().message);
      }
    }
    std::ranges::stable_sort(releases, {},
                             [](const ListedRelease& listed) { return listed.record.release->release_time; });
    RETURN_IF_ERROR(print_releases(releases, options));
    if (!outcome || file_ids.empty()) return outcome;
  }
}

/// The cursor is saved after the output that it covers, so an interruption can repeat releases but not omit them.
Result<> list_pages(ReleaseSource& source, ReleaseQuery query, const ReleaseOptions& options) {
  FileSystem& file_system = get_posix_file_system();
  if (options.cursor_path && file_system.has_path(*options.cursor_path) != false) {
    ASSIGN_OR_RETURN(const Bytes text, read_whole_file(file_system, *options.cursor_path));
    query.cursor = as_string_view(text);
    query.cursor.erase(query.cursor.find_last_not_of("\r\n") + 1);
  }
  for (std::string last_warning;;) {
    const Result<ReleasePage> page = source.read_page(query);
    if (!page && !should_retry(page.error(), options)) return tl::make_unexpected(page.error());
    warn_about_retry(page.map([](const ReleasePage&) {}), last_warning);
    if (page) {
      RETURN_IF_ERROR(print_releases(page->releases, options));
      if (std::exchange(query.cursor, page->cursor) != page->cursor && options.cursor_path)
        RETURN_IF_ERROR(replace_file(file_system, *options.cursor_path, as_byte_view(query.cursor)));
      if (page->has_more) continue;
    }
    if (!options.should_follow) return {};
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

Result<> run_list_command(const CatalogAddress& address, const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(ReleaseFilter filter, parse_filter(options));
  auto opened = open_release_source(address, options);
  for (std::string last_warning; !opened && options.should_follow && opened.error().code == ErrorCode::Unavailable;) {
    warn_about_retry(tl::make_unexpected(opened.error()), last_warning);
    std::this_thread::sleep_for(kPollInterval);
    opened = open_release_source(address, options);
  }
  ASSIGN_OR_RETURN(const auto source, std::move(opened));
  if (!options.is_json) print_release_header();
  if (!options.file_ids.empty()) return list_named_releases(*source, options);
  const bool is_log = options.cursor_path || options.should_follow;
  return list_pages(*source, {std::move(filter), is_log ? ReleaseOrder::Log : ReleaseOrder::Time}, options);
}

Result<> run_verify_command(const CatalogAddress& address, const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(ReleaseVerifier verifier, ReleaseVerifier::open(options));
  if (options.manifest_path) return verifier.verify_manifest_file();
  ReleaseQuery query{.includes_losses = true};
  ASSIGN_OR_RETURN(query.filter, parse_filter(options));
  ASSIGN_OR_RETURN(const auto source, open_release_source(address, options));
  if (options.output_directory) RETURN_IF_ERROR(create_directories(get_posix_file_system(), *options.output_directory));
  StoreSet stores;
  stores.request_repair = [&](const FileKey& key) { source->request_repair(key); };
  const auto verify_release = [&](const ListedRelease& release) -> Result<std::string> {
    if (release.outcome == FileOutcome::Unresolved)
      return make_error(ErrorCode::Corrupt, "the file is unresolved; see 'crossflow store show'");
    if (release.outcome == FileOutcome::Lost) return make_error(ErrorCode::NotFound, "the file was lost");
    ASSIGN_OR_RETURN(const auto file, stores.open_release(release));
    if (!options.output_directory) stores.verify_copies(release);
    return stores.read_release(release, *file,
                               [&](File& content) { return verifier.verify_release(release.record, content); });
  };
  for (const std::string& file_id : options.file_ids) {
    const FileKey key{*options.tenant, file_id};
    verifier.print_result(key, source->read_release(key).and_then(verify_release));
  }
  std::size_t removed_count = 0;
  for (bool has_more = options.file_ids.empty(); has_more;) {
    ASSIGN_OR_RETURN(const ReleasePage page, source->read_page(query));
    std::vector<Result<std::string>> signers(page.releases.size());
    run_in_parallel(signers.size(), [&](std::size_t index) {
      signers[index] = verify_release(page.releases[index]);
      return Result<>();
    });
    std::set<std::string> checked_locations;
    for (std::size_t index = 0; index < signers.size(); ++index) {
      const ListedRelease& release = page.releases[index];
      if (!signers[index] && signers[index].error().code == ErrorCode::NotFound) {
        const bool is_lost = release.outcome == FileOutcome::Lost;
        if (is_lost && source->read_release(release.record.key.file)) continue;  // It was released again.
        // The store cannot tell a loss from a removal by the tenant, so only the caller can accept one.
        if (options.skips_removed || options.output_directory) {
          if (!is_lost && checked_locations.insert(release.store_location).second)
            RETURN_IF_ERROR(source->check_store(release));
          ++removed_count;
          continue;
        }
        signers[index] = make_error(ErrorCode::Corrupt, "{}",
                                    is_lost ? signers[index].error().message : ReleaseVerifier::kGoneMessage);
      }
      verifier.print_result(release.record.key.file, signers[index]);
    }
    query.cursor = page.cursor;
    has_more = page.has_more;
  }
  if (removed_count > 0)
    fmt::print(stderr, "crossflow: note: not checked: {} releases that were taken or removed\n", removed_count);
  return options.skips_removed && removed_count > 0 && verifier.is_empty() ? Result<>() : verifier.get_outcome();
}

Result<> run_status_command(const CatalogAddress& address, const ReleaseOptions& options) {
  RETURN_IF_ERROR(parse_filter(options));
  ASSIGN_OR_RETURN(const auto source, open_release_source(address, options));
  const Result<std::string> response = source->read_progress({*options.tenant, options.file_ids.at(0)});
  ASSIGN_OR_RETURN(const std::string text,
                   options.is_json ? response : response.and_then(parse_json_object).and_then(format_progress));
  fmt::print("{}", text);
  return {};
}

Result<> run_usage_command(const CatalogAddress& address, const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(const Period period, parse_period(options.start_time, options.end_time));
  ASSIGN_OR_RETURN(const auto source, open_release_source(address, options));
  ASSIGN_OR_RETURN(const std::string response, source->read_usage(options.tenant, period));
  return print_usage(response, options);
}

Result<> run_serve_command(const CatalogAddress& address, const ReleaseOptions& options) {
  ASSIGN_OR_RETURN(const SocketAddress listen_address, parse_listen_address(options.listen_address));
  RETURN_IF_ERROR(get_posix_file_system().list_directory(options.token_directory));
  ASSIGN_OR_RETURN(const std::shared_ptr<OpenCatalog> catalog, OpenCatalog::open(address, DatabaseAccess::Read));
  catalog->start_monitor(address);
  std::vector<HttpRoute> routes = make_release_routes(catalog);
  for (HttpRoute& route : routes) {
    route.handler = [&options, handler = std::move(route.handler)](HttpRequest request) -> Result<HttpResponse> {
      const std::string tenant = request.find_parameter("tenant").value_or("");
      if (!validate_tenant_name(tenant)) return make_token_refusal();
      // Each request reads the file, so a replacement or removal takes effect at once.
      const std::string path = fmt::format("{}/{}.token", options.token_directory, tenant);
      const Result<std::string> token = read_token_file(path);
      if (!token && get_posix_file_system().has_path(path) == true)
        fmt::print(stderr, "crossflow: warning: {}\n", token.error().message);
      if (!token || !has_bearer_token(request, *token)) return make_token_refusal();
      request.caller = {.group_names = {get_tenant_group_name(tenant)}};
      return handler(request);
    };
  }
  add_page_routes(routes, kPage, kScript);
  return serve_until_signal(listen_address, std::move(routes), options.host_names,
                            [](const std::string& url) { return "Serving releases: " + url; });
}

}  // namespace crossflow
