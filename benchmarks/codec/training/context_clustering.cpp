#include "context_clustering.h"

#include <cmath>

#include <fmt/format.h>
#include <Eigen/Core>

namespace voxcast {
namespace {

using namespace codec;

using Histogram = Eigen::Matrix<float, symbol_count, 1>;
using Histograms = Eigen::Matrix<float, symbol_count, Eigen::Dynamic>;

constexpr float digit_bit_count = 6;  // The mean after an escape.

// Adds pseudo-counts to each context, distributed as in the contexts that share its first features.
Histograms smooth_counts(const ContextArray& contexts, const Histograms& counts) {
  constexpr float pseudo_count = 24;
  Histograms smoothed = counts.rowwise().sum();
  for (int dimension = 0; dimension < std::ssize(contexts.extents); ++dimension) {
    const Eigen::Index stride = contexts.get_stride(dimension);
    Histograms groups(symbol_count, counts.cols() / stride);
    for (Eigen::Index group = 0; group < groups.cols(); ++group) {
      const Histogram prior = smoothed.col(group / contexts.extents[dimension]);
      groups.col(group) = counts.middleCols(group * stride, stride).rowwise().sum() +
                          pseudo_count / prior.sum() * prior;
    }
    smoothed = groups;
  }
  return smoothed;
}

// Gives each state to the symbol for which it saves the most bits.
SymbolFrequencies quantize_histogram(Histogram counts) {
  // A rarer symbol costs less as an escape.
  const float min_count = 0.2F * counts.sum() / symbol_state_count;
  SymbolFrequencies frequencies{1};
  int state_count = 1;
  for (int symbol = 1; symbol < symbol_count; ++symbol) {
    state_count += frequencies[symbol] = counts[symbol] >= min_count;
    if (frequencies[symbol] == 0) counts[0] += counts[symbol];
  }
  const auto get_saving = [&](int symbol) {
    return frequencies[symbol] == 0 ? 0 : counts[symbol] / (frequencies[symbol] + 0.5F);
  };
  for (; state_count < symbol_state_count; ++state_count) {
    int best_symbol = 0;
    for (int symbol = 1; symbol < symbol_count; ++symbol) {
      if (get_saving(symbol) > get_saving(best_symbol)) best_symbol = symbol;
    }
    ++frequencies[best_symbol];
  }
  return frequencies;
}

// Returns the bits of each column of counts.
Eigen::VectorXf count_bits(const SymbolFrequencies& frequencies, const Histograms& counts) {
  Histogram bit_counts;
  for (int symbol = 0; symbol < symbol_count; ++symbol) {
    bit_counts[symbol] =
        frequencies[symbol] == 0
            ? bit_counts[0] + digit_bit_count
            : symbol_state_bits - std::log2(static_cast<float>(frequencies[symbol]));
  }
  return counts.transpose() * bit_counts;
}

class Clustering {
 public:
  explicit Clustering(Histograms counts)
      : counts_(std::move(counts)),
        entropies_(counts_.cols()),
        bit_counts_(Eigen::VectorXf::Constant(counts_.cols(), INFINITY)),
        indices_(counts_.cols()) {
    for (Eigen::Index context = 0; context < counts_.cols(); ++context) {
      const Histogram column = counts_.col(context);
      entropies_[context] = count_bits(quantize_histogram(column), column)[0];
    }
  }

  // The new distribution is that of the context that the others code worst.
  void add_distribution() {
    Eigen::Index context = 0;
    (bit_counts_ - entropies_).maxCoeff(&context);
    distributions_.push_back(quantize_histogram(counts_.col(context)));
    assign_contexts(distributions_.size() - 1);
  }

  // One iteration of Lloyd's algorithm.
  void refine_distributions() {
    Histograms sums = Histograms::Zero(symbol_count, std::ssize(distributions_));
    for (Eigen::Index context = 0; context < counts_.cols(); ++context)
      sums.col(indices_[context]) += counts_.col(context);
    bit_counts_.setConstant(INFINITY);
    for (int index = 0; index < sums.cols(); ++index) {
      if (sums.col(index).sum() > 0) distributions_[index] = quantize_histogram(sums.col(index));
      assign_contexts(index);
    }
  }

  void append_to_model(ClusteredModel& model) const {
    fmt::print(stderr, "{} contexts: {:.0f} bytes; {:.0f} without clustering\n", counts_.cols(),
               bit_counts_.sum() / 8, entropies_.sum() / 8);
    for (const int index : indices_)
      model.distribution_indices.push_back(model.distributions.size() + index);
    model.distributions.insert(model.distributions.end(), distributions_.begin(),
                               distributions_.end());
  }

 private:
  void assign_contexts(std::size_t index) {
    const Eigen::VectorXf bit_counts = count_bits(distributions_[index], counts_);
    for (Eigen::Index context = 0; context < counts_.cols(); ++context) {
      if (bit_counts[context] >= bit_counts_[context]) continue;
      bit_counts_[context] = bit_counts[context];
      indices_[context] = static_cast<int>(index);
    }
  }

  // By context.
  Histograms counts_;
  Eigen::VectorXf entropies_, bit_counts_;
  std::vector<int> indices_;

  std::vector<SymbolFrequencies> distributions_;
};

}  // namespace

void cluster_contexts(const ContextArray& contexts, const SymbolCounts& counts,
                      int distribution_count, ClusteredModel& model) {
  constexpr int refinement_interval = 4, final_iteration_count = 12;
  Histograms histograms(symbol_count, contexts.get_end() - contexts.begin);
  for (int context = 0; context < histograms.cols(); ++context)
    std::ranges::copy(counts[contexts.begin + context], histograms.col(context).data());
  Clustering clustering(smooth_counts(contexts, histograms));
  for (int index = 0; index < distribution_count; ++index) {
    clustering.add_distribution();
    if (index % refinement_interval == 0) clustering.refine_distributions();
  }
  for (int count = 0; count < final_iteration_count; ++count) clustering.refine_distributions();
  clustering.append_to_model(model);
}

}  // namespace voxcast
