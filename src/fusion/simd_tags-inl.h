// The vector types of fusion's kernels. Highway includes this file once for each target.
#if defined(VOXCAST_FUSION_SIMD_TAGS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef VOXCAST_FUSION_SIMD_TAGS_INL_H
#undef VOXCAST_FUSION_SIMD_TAGS_INL_H
#else
#define VOXCAST_FUSION_SIMD_TAGS_INL_H
#endif

#include <hwy/highway.h>

#include "fusion/brick_layout.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::fusion::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using IntTag = hn::CappedTag<std::int32_t, simd_padding>;
using FloatTag = hn::Rebind<float, IntTag>;
using Ints = hn::Vec<IntTag>;
using Floats = hn::Vec<FloatTag>;
inline constexpr IntTag ints;
inline constexpr FloatTag floats;

}  // namespace voxcast::fusion::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
