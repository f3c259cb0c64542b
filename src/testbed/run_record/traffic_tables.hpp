// The tables of what the nodes have sent. A sample's bytes are assigned only to the times at which they could be sent.
#pragma once

#include "base/text/csv_writer.hpp"
#include "testbed/run_record/run_record.hpp"

namespace crossflow {

CsvWriter format_link_traffic(const RunRecord& record);
CsvWriter format_backhaul(const RunRecord& record);

}  // namespace crossflow
