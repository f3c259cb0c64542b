// The JSON bodies of the HTTP API (docs/openapi.yaml). Each encoding is one line with its newline.
#pragma once

#include "api/common/api_types.hpp"
#include "api/common/read_lease.hpp"

namespace crossflow {

struct NodeReport;

int get_http_status(ErrorCode code);

std::string encode_json(const Error& error);
std::string encode_json(const TransferReport& report);
std::string encode_json(const std::vector<TransferReport>& reports);
std::string encode_json(const SubmitResponse& response);
std::string encode_json(const EventPage& page);
std::string encode_json(const NodeReport& report);
std::string encode_json(WriterState state);
std::string encode_json(const ProtectedPaths& paths);
/// For `crossflow status --json`.
std::string encode_json(const NodeReport& node, const std::vector<TransferReport>& transfers);

/// Returns an error about the response itself if `text` is not an encoded error.
Error decode_error(std::string_view text);
Result<TransferReport> decode_transfer_report(std::string_view text);
Result<std::vector<TransferReport>> decode_transfer_reports(std::string_view text);
Result<SubmitResponse> decode_submit_response(std::string_view text);
Result<EventPage> decode_event_page(std::string_view text);
Result<NodeReport> decode_node_report(std::string_view text);
Result<WriterState> decode_writer_state(std::string_view text);
Result<ProtectedPaths> decode_paths(std::string_view text);

}  // namespace crossflow
