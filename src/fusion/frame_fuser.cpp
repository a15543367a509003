#include "fusion/frame_fuser.h"

#include <algorithm>
#include <atomic>

#include "fusion/brick_fuser.h"
#include "fusion/early_binner.h"
#include "fusion/temporal_filter.h"

namespace voxcast {

class FrameFuser::Implementation {
 public:
  explicit Implementation(FusionOptions options)
      : grid_(options.volume_m, options.voxel_size_m, options.node_level),
        voxel_grid_(fusion::StageGrid(options.volume_m, options.voxel_size_m).grid),
        node_level_(options.node_level),
        parallel_for_(std::move(options.parallel_for)),
        workers_(parallel_for_ ? max_worker_count : 1) {}

  void prepare_image(RigImage image) { binner_.bin_image(std::move(image)); }

  FusedFrame fuse_images(std::span<const RigImage> images, std::vector<Voxel> recycled_voxels) {
    FusedFrame frame = make_empty_frame(images);
    frame.voxels = std::move(recycled_voxels);
    frame.outside_sample_count = bin_images(images);
    list_bricks();
    run_tasks(brick_order_.size(), [&](Worker& worker, std::size_t index) {
      Brick& brick = *brick_order_[index];
      const auto groups =
          std::span(sample_groups_).subspan(brick.first_group_index, brick.group_count);
      const fusion::FusedBrick fused =
          worker.fuser.fuse_brick(brick.key, groups, images.size(), grid_);
      brick.outlier_count = fused.outlier_count;
      if (fused.has_finished_voxels) {
        brick.output.voxels.assign(fused.voxels.begin(), fused.voxels.end());
      } else {
        worker.temporal_filter.filter_brick(brick.key, fused.voxels,
                                            find_neighbor_motion(brick.key), brick.output);
      }
    });
    std::size_t voxel_count = 0;
    for (Brick* brick : brick_order_) {
      brick->previous_motion = brick->output.motion;
      brick->first_voxel_index = voxel_count;
      voxel_count += brick->output.voxels.size();
      frame.outlier_sample_count += brick->outlier_count;
    }
    frame.voxels.resize(voxel_count);
    run_tasks(brick_order_.size(), [&](Worker&, std::size_t index) {
      const Brick& brick = *brick_order_[index];
      fusion::write_grid_voxels(brick.output.voxels, fusion::get_margin_origin(brick.key),
                                frame.voxels.data() + brick.first_voxel_index);
    });
    binned_images_.clear();
    convert_nodes(frame);
    return frame;
  }

  FusedFrame subsample_images(std::span<const RigImage> images) {
    FusedFrame frame = make_empty_frame(images);
    frame.is_subsample = true;
    const std::size_t stride = 1 + frame.sample_count / max_subsample_count;
    frame.voxels.reserve(frame.sample_count / stride + images.size());
    fusion::ImageSamples& samples = image_samples_;
    for (const RigImage& image : images) {
      samples.assign_image(image, grid_);
      samples.append_subsample(stride, frame.voxels);
      frame.outside_sample_count += samples.outside_count;
    }
    convert_nodes(frame);
    return frame;
  }

 private:
  static constexpr std::size_t max_worker_count = 16;
  // Leaves dozens of samples in each 64 mm cube of three performers' surfaces.
  static constexpr std::size_t max_subsample_count = 64'000;
  // Smaller bricks, of which confetti fills thousands, are too quick to be worth sorting.
  static constexpr std::size_t min_sorted_sample_count = 200;

  struct Brick {
    fusion::BrickKey key = 0;
    std::size_t sample_count = 0, outlier_count = 0;
    std::size_t first_group_index = 0, group_count = 0;  // In sample_groups_.
    std::size_t first_voxel_index = 0;                   // In the frame.
    fusion::FilteredBrick output;
    fusion::BrickMotion previous_motion = fusion::BrickMotion::Unknown;  // Other threads read it.
  };

  // Aligned so that two workers share no cache line.
  struct alignas(64) Worker {
    fusion::BrickFuser fuser;
    fusion::TemporalFilter temporal_filter;
  };

  // Starts the tasks in the order of their indices.
  void run_tasks(std::size_t task_count, const std::function<void(Worker&, std::size_t)>& task) {
    std::atomic<std::size_t> next_index = 0;
    const auto run_worker = [&](int worker_index) {
      for (std::size_t index = next_index++; index < task_count; index = next_index++) {
        task(workers_[worker_index], index);
      }
    };
    if (parallel_for_) {
      parallel_for_(static_cast<int>(workers_.size()), run_worker);
    } else {
      run_worker(0);
    }
  }

  fusion::BrickMotion find_neighbor_motion(fusion::BrickKey key) const {
    fusion::BrickMotion motion = fusion::BrickMotion::Unknown;
    for (int axis = 0; axis < 3; ++axis) {
      for (const int sign : {-1, 1}) {
        const auto neighbor = bricks_.find(key + sign * (1 << axis * fusion::field_bit_count));
        if (neighbor != bricks_.end()) motion = std::max(motion, neighbor->second.previous_motion);
      }
    }
    return motion;
  }

  void convert_nodes(FusedFrame& frame) const {
    frame.node_level = node_level_;
    if (node_level_ == 0) return;
    for (Voxel& voxel : frame.voxels) {
      for (std::uint16_t* coordinate : {&voxel.x, &voxel.y, &voxel.z}) *coordinate <<= node_level_;
    }
  }

  FusedFrame make_empty_frame(std::span<const RigImage> images) const {
    FusedFrame frame{voxel_grid_};
    for (const RigImage& image : images) frame.sample_count += image.depths.size();
    return frame;
  }

  // Returns the number of samples outside the grid.
  std::size_t bin_images(std::span<const RigImage> images) {
    binned_images_.resize(images.size());
    run_tasks(images.size(), [&](Worker&, std::size_t index) {
      binned_images_[index] = binner_.take_bins(images[index]);
    });
    binner_.drop_unused_bins();
    std::size_t outside_count = 0;
    for (const auto& image : binned_images_) outside_count += image->get_outside_count();
    return outside_count;
  }

  void list_bricks() {
    for (auto& [key, brick] : bricks_) brick.sample_count = brick.group_count = 0;
    for (const auto& image : binned_images_) {
      for (const auto& bin : image->get_bins()) {
        Brick& brick = bricks_.try_emplace(bin.key, bin.key).first->second;
        brick.sample_count += bin.sample_count;
        ++brick.group_count;
      }
    }
    erase_if(bricks_, [](const auto& entry) { return entry.second.group_count == 0; });

    brick_order_.clear();
    std::size_t group_count = 0;
    for (auto& [key, brick] : bricks_) {
      brick.first_group_index = group_count += brick.group_count;
      brick_order_.push_back(&brick);
    }
    sample_groups_.resize(group_count);
    for (const auto& image : binned_images_) {
      for (const auto& bin : image->get_bins()) {
        sample_groups_[--bricks_[bin.key].first_group_index] = image->get_samples(bin);
      }
    }

    // The largest bricks come first, so that threads finish together.
    const auto small_bricks = std::ranges::partition(brick_order_, [](const Brick* brick) {
      return brick->sample_count >= min_sorted_sample_count;
    });
    std::ranges::sort(brick_order_.begin(), small_bricks.begin(), std::greater(),
                      &Brick::sample_count);
  }

  fusion::StageGrid grid_;  // Of the nodes at node_level_.
  VoxelGrid voxel_grid_;
  int node_level_;
  ParallelFor parallel_for_;
  std::vector<Worker> workers_;
  fusion::ImageSamples image_samples_;
  fusion::EarlyBinner binner_{grid_};
  std::vector<std::shared_ptr<const fusion::BinnedImage>> binned_images_;
  boost::unordered_flat_map<fusion::BrickKey, Brick> bricks_;
  std::vector<Brick*> brick_order_;
  std::vector<std::span<const fusion::PackedSample>> sample_groups_;  // One per brick and image.
};

FrameFuser::FrameFuser(FusionOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {}
FrameFuser::FrameFuser(FrameFuser&&) noexcept = default;
FrameFuser& FrameFuser::operator=(FrameFuser&&) noexcept = default;
FrameFuser::~FrameFuser() = default;

void FrameFuser::prepare_image(RigImage image) { implementation_->prepare_image(std::move(image)); }

FusedFrame FrameFuser::fuse_images(std::span<const RigImage> images,
                                   std::vector<Voxel> recycled_voxels) {
  return implementation_->fuse_images(images, std::move(recycled_voxels));
}

FusedFrame FrameFuser::subsample_images(std::span<const RigImage> images) {
  return implementation_->subsample_images(images);
}

PointCloud get_fused_points(const FusedFrame& frame) {
  const auto to_stage = [&](int axis, std::uint16_t coordinate) {
    return static_cast<float>(frame.grid.origin[axis] + frame.grid.voxel_size * coordinate);
  };
  PointCloud points;
  points.reserve(frame.voxels.size());
  for (const Voxel& voxel : frame.voxels) {
    points.push_back(
        {to_stage(0, voxel.x), to_stage(1, voxel.y), to_stage(2, voxel.z), voxel.color, 0});
  }
  return points;
}

}  // namespace voxcast
