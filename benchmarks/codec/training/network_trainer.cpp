#include "network_trainer.h"

#include <Eigen/Dense>

#include "codec/geometry/networks.h"
#include "core/random.h"

namespace voxcast::codec {
namespace {

using Eigen::MatrixXf;

constexpr int batch_size = 512;

struct Parameters {
  Parameters(int row_count, int column_count, int fraction_bits, Random& random)
      : scale(1 << fraction_bits), values(row_count, column_count) {
    for (float& value : values.reshaped()) value = random.draw_normal(0, 0.12);
    gradient = mean = variance = MatrixXf::Zero(row_count, column_count);
    effective = values;
  }

  void apply_gradient(float learning_rate, bool is_quantized) {
    constexpr float weight_decay = 0.003F;
    // The constants keep the moments of unused weights out of the slow subnormal range.
    mean = (0.9F * mean + 0.1F * gradient).array() + 1e-20F;
    variance = (0.995F * variance + 0.005F * gradient.cwiseAbs2()).array() + 1e-6F;
    values -= learning_rate * (mean.cwiseQuotient(variance.cwiseSqrt()) + weight_decay * values);
    values = values.cwiseMax(-127 / scale).cwiseMin(127 / scale);
    effective = is_quantized ? MatrixXf((values * scale).array().rint() / scale) : values;
    gradient.setZero();
  }

  float scale;
  MatrixXf values, effective, gradient, mean, variance;
};

void for_each_input(const TrainingSample& sample, const auto& visit) {
  for (int word = 0; word < 2; ++word) {
    for (std::uint64_t bits = sample.input_bits[word]; bits != 0; bits &= bits - 1)
      visit(64 * word + std::countr_zero(bits));
  }
}

// A column of the last layer belongs to one of its units; a column of any other, to an input.
class Network {
 public:
  Network(const TrainingOptions& options, Random& random) : options_(options) {
    const std::vector<int>& sizes = options.layer_sizes;
    for (std::size_t index = 1; index + 1 < sizes.size(); ++index) {
      layers_.emplace_back(sizes[index], sizes[index - 1],
                           index == 1 ? activation_fraction_bits : dense_weight_fraction_bits,
                           random);
      activations_.emplace_back(sizes[index], batch_size);
    }
    layers_.emplace_back(
        sizes.end()[-2], sizes.back(),
        sizes.back() == prefix_count ? prefix_weight_fraction_bits : dense_weight_fraction_bits,
        random);
  }

  // Returns the mean loss in bits.
  double train_batch(std::span<const TrainingSample> batch, float learning_rate,
                     bool is_quantized) {
    compute_activations(batch);
    MatrixXf errors = MatrixXf::Zero(activations_.back().rows(), batch_size);
    double loss = 0;
    for (int index = 0; index < batch_size; ++index)
      loss += evaluate_outputs(batch[index].occupancy, index, errors);
    for (std::size_t layer = activations_.size(); layer-- > 0;) {
      errors.array() *= (1e9F * activations_[layer].array()).min(1.0F);
      if (layer == 0) break;
      layers_[layer].gradient.noalias() = errors * activations_[layer - 1].transpose();
      errors = layers_[layer].effective.transpose() * errors;
    }
    for (int index = 0; index < batch_size; ++index) {
      for_each_input(batch[index], [&](int input) {
        layers_[0].gradient.col(input).array() +=
            errors.col(index).array() *
            (input + 1.0F - saturation_ends_.col(index).array()).max(0.0F).min(1.0F);
      });
    }
    for (Parameters& layer : layers_) layer.apply_gradient(learning_rate, is_quantized);
    return loss / batch_size;
  }

  std::vector<std::int8_t> get_weights() const {
    std::vector<std::int8_t> weights;
    for (const Parameters& layer : layers_) {
      MatrixXf by_unit = layer.effective * layer.scale;
      if (&layer != &layers_.back()) by_unit.transposeInPlace();
      for (const float weight : by_unit.reshaped()) weights.push_back(std::lround(weight));
    }
    return weights;
  }

 private:
  // Saturates like the 8-bit sums of the codec.
  void add_input_weights(const TrainingSample& sample, int sample_index) {
    constexpr float limit = 127.0F / (1 << activation_fraction_bits);
    using Units = Eigen::Array<float, coder_unit_count, 1>;
    for (int unit = 0; unit < activations_[0].rows(); unit += coder_unit_count) {
      Units sums = Units::Zero(), field_sums = sums, saturation_ends = sums;
      int field_end = 0;
      const auto finish_field = [&] {
        sums += field_sums.max(-limit).min(limit);
        saturation_ends = saturation_ends.max((1e9F * (sums.abs() - limit)).min(field_end));
        sums = sums.max(-limit).min(limit);
        field_sums.setZero();
      };
      const int* width = options_.field_widths.data();
      for_each_input(sample, [&](int input) {
        if (input >= field_end) finish_field();
        while (input >= field_end) field_end += *width++;
        field_sums += Units::Map(&layers_[0].effective(unit, input));
      });
      finish_field();
      Units::Map(&activations_[0](unit, sample_index)) = sums;
      Units::Map(&saturation_ends_(unit, sample_index)) = saturation_ends;
    }
  }

  void compute_activations(std::span<const TrainingSample> batch) {
    for (int index = 0; index < batch_size; ++index) add_input_weights(batch[index], index);
    for (std::size_t layer = 0; layer < activations_.size(); ++layer) {
      if (layer > 0)
        activations_[layer].noalias() = layers_[layer].effective * activations_[layer - 1];
      activations_[layer] = activations_[layer].cwiseMax(0);
    }
  }

  // Adds one sample's gradients to the last layer and to errors, and returns its loss in bits.
  double evaluate_outputs(unsigned occupancy, int sample_index, MatrixXf& errors) {
    Parameters& layer = layers_.back();
    const auto inputs = activations_.back().col(sample_index);
    double likelihood = 1;
    for (int slot = 0; slot < slot_count; ++slot) {
      const int unit =
          layer.values.cols() == slot_count ? slot : (prefix_count | occupancy) >> (slot + 1);
      const float probability =
          1 / (1 + std::exp(std::clamp(-layer.effective.col(unit).dot(inputs), -15.0F, 15.0F)));
      const bool is_occupied = occupancy >> slot & 1;
      const float error = is_occupied ? options_.occupied_weight * (probability - 1) : probability;
      likelihood *= is_occupied ? probability : 1 - probability;
      layer.gradient.col(unit) += error * inputs;
      errors.col(sample_index) += error * layer.effective.col(unit);
    }
    return -std::log2(likelihood);
  }

  const TrainingOptions& options_;
  std::vector<Parameters> layers_;
  std::vector<MatrixXf> activations_;
  // By unit of the first layer and sample: the input after the last field that saturated the sum.
  MatrixXf saturation_ends_{options_.layer_sizes[1], batch_size};
};

}  // namespace

TrainedNetwork train_network(std::vector<TrainingSample> samples, const TrainingOptions& options) {
  constexpr float peak_learning_rate = 0.025F;
  Random random(1);
  Network network(options, random);
  const std::size_t batch_count = samples.size() / batch_size;
  double bits_per_node = 0;
  for (std::size_t step = 0; step < options.step_count; ++step) {
    if (step % batch_count == 0) random.shuffle_range(samples);
    const float progress = 1.0F * step / options.step_count;
    const double loss = network.train_batch(
        std::span(samples).subspan(step % batch_count * batch_size, batch_size),
        peak_learning_rate * std::min(50 * progress, 1 - progress), progress > 0.8F);
    bits_per_node = std::lerp(bits_per_node, loss, 0.002);
  }
  return {network.get_weights(), bits_per_node};
}

}  // namespace voxcast::codec
