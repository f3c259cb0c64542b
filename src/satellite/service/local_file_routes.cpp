#include "satellite/service/local_file_routes.hpp"

#include <fcntl.h>

#include "api/common/api_json.hpp"
#include "api/common/file_reader.hpp"

namespace crossflow {
namespace {

/// Every failure gives Unknown, and `version` must match, so the caller learns nothing about a file that it cannot see.
WriterState detect_writer_at(const std::string& path, const std::string& version) {
  // O_PATH opens no device or FIFO, and the second open cannot reach another file.
  const FileDescriptor handle(open(path.c_str(), O_PATH | O_CLOEXEC));
  struct stat status{};
  if (!handle || fstat(handle.get(), &status) != 0 || !S_ISREG(status.st_mode) ||
      format_file_version(status) != version)
    return WriterState::Unknown;
  const FileDescriptor file(open(get_descriptor_path(handle.get()).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return file ? detect_writer(file.get()) : WriterState::Unknown;
}

}  // namespace

void add_local_file_routes(HttpRouter& router, const ProtectedPaths& paths) {
  const auto list_paths = [paths](const HttpRequest&) { return HttpResponse{.body = encode_json(paths)}; };
  router.add_route({"GET", "/v1/local-files/protected", {}, list_paths, /*admits_tenants=*/true});
  const auto describe_writer = [](const HttpRequest& request) {
    return HttpResponse{.body = encode_json(detect_writer_at(request.find_parameter("path").value_or(""),
                                                             request.find_parameter("version").value_or("")))};
  };
  router.add_route({"GET", "/v1/local-files/writer", {"path", "version"}, describe_writer, /*admits_tenants=*/true});
}

}  // namespace crossflow
