// Compiles Boost.JSON, which parses ledger records, so that the executable needs no shared library of Boost.
#include <boost/json/src.hpp>
