#include "testbed/emulator/receipt_listener.hpp"

namespace crossflow {
namespace {

constexpr Duration kLongPollTimeout = 60s;

/// A file that the node does not know gets a failed status.
Result<std::vector<TransferStatus>> query_statuses(ApiClient& client, std::span<const FileKey> keys) {
  std::vector<TransferStatus> statuses;
  for (const FileKey& key : keys) {
    const Result<TransferReport> report = client.get_transfer(key);
    if (!report && report.error().code != ErrorCode::NotFound) return tl::make_unexpected(report.error());
    statuses.push_back(
        report ? report->status
               : TransferStatus{.key = key, .state = TransferState::Failed, .failure_reason = report.error().message});
  }
  return statuses;
}

}  // namespace

ReceiptListener::ReceiptListener(const RunContext& context, NodeClients& clients, StoreObserver& store)
    : context_(context),
      clients_(clients),
      store_(store),
      satellites_(context.scenario.nodes.size()),
      is_row_finished_(context.scenario.transfers.size()) {}

void ReceiptListener::follow_file(RowIndex row, const TransferStatus& status) {
  const NodeIndex node = context_.scenario.transfers[row].node;
  const RowIndex original_row = context_.scenario.get_original_row(row);
  if (!is_row_finished_[original_row]) satellites_[node].open_rows.insert(original_row);
  handle_status(node, status);
  if (!satellites_[node].is_polling) poll_satellite(node);
}

void ReceiptListener::resume_files(std::span<const RowIndex> rows) {
  for (const RowIndex row : rows) {
    Satellite& satellite = satellites_[context_.scenario.transfers[row].node];
    satellite.open_rows.insert(context_.scenario.get_original_row(row));
    satellite.has_gap = true;
  }
  for (const NodeIndex node : context_.deployment.local_nodes) {
    if (!satellites_[node].is_polling) poll_satellite(node);
  }
}

void ReceiptListener::poll_satellite(NodeIndex node) {
  Satellite& satellite = satellites_[node];
  satellite.is_polling = !is_stopped_ && !satellite.open_rows.empty();
  if (!satellite.is_polling) return;
  if (satellite.has_gap) return query_open_files(node);
  // Only a cursor reveals a restart, so the first request does not wait.
  const auto poll_events = [cursor = satellite.cursor](ApiClient& client) {
    return client.poll_events(cursor, cursor.empty() ? 0s : kLongPollTimeout);
  };
  clients_.call_node(node, poll_events, [this, node, &satellite](Result<EventPage> page) {
    satellite.has_gap = page ? page->has_gap : satellite.cursor.empty();
    if (!page) return schedule_retry(node);
    satellite.cursor = page->cursor;
    for (const TransferStatus& status : page->events) handle_status(node, status);
    poll_satellite(node);
  });
}

void ReceiptListener::query_open_files(NodeIndex node) {
  std::vector<FileKey> keys;
  for (const RowIndex row : satellites_[node].open_rows) keys.push_back(context_.scenario.get_file_key(row));
  const auto query_keys = [keys](ApiClient& client) { return query_statuses(client, keys); };
  clients_.call_node(node, query_keys, [this, node](const Result<std::vector<TransferStatus>>& statuses) {
    if (!statuses) return schedule_retry(node);
    satellites_[node].has_gap = false;
    for (const TransferStatus& status : *statuses) handle_status(node, status);
    poll_satellite(node);
  });
}

void ReceiptListener::schedule_retry(NodeIndex node) {
  context_.loop.schedule_task(context_.loop.get_time_s() + kReconnectDelaySeconds,
                              [this, node] { poll_satellite(node); });
}

void ReceiptListener::handle_status(NodeIndex node, const TransferStatus& status) {
  const std::optional<RowIndex> row = context_.scenario.find_row(status.key.tenant, status.key.file_id);
  if (is_stopped_ || !is_final(status.state) || !row || is_row_finished_[*row]) return;
  is_row_finished_[*row] = true;
  satellites_[node].open_rows.erase(*row);
  store_.find_release(*row);
  ObservedOutcome outcome{*row, context_.loop.get_time_s(), status.state == TransferState::Acknowledged};
  if (!outcome.is_acknowledged)
    outcome.problem = fmt::format("its state is {}: {}", to_string(status.state), status.failure_reason);
  context_.recorder.record_outcome(std::move(outcome));
}

}  // namespace crossflow
