#include "codec/color/coefficient_model.h"

namespace voxcast::codec {
namespace {

// Defines distributions and distribution_indices.
#include "codec/color/trained_coefficient_model.inc"

}  // namespace

SymbolModel get_coefficient_model() { return {distributions, distribution_indices}; }

const SymbolTables& get_coefficient_tables() {
  static const SymbolTables tables(get_coefficient_model());
  return tables;
}

}  // namespace voxcast::codec
