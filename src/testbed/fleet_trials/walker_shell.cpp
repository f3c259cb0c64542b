#include "testbed/fleet_trials/walker_shell.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace crossflow {
namespace {

using std::numbers::pi;

constexpr double kEarthRadiusKm = 6371;
constexpr double kAtmosphereRadiusKm = kEarthRadiusKm + 80;
constexpr double kEarthGravitationalParameter = 398'600.4;  // km^3/s^2
constexpr double kSiderealDaySeconds = 86'164;
constexpr double kLightKmPerMs = 299.79;
constexpr double kMinElevation = 10 * pi / 180;

/// Kilometres in an inertial frame.
struct Position {
  double x;
  double y;
  double z;
};

/// Returns the point at `anomaly` on a circle that crosses the equator at the longitude `ascending_node`.
Position locate_on_circle(double radius_km, double inclination, double ascending_node, double anomaly) {
  const double x = radius_km * std::cos(anomaly);
  const double y = radius_km * std::sin(anomaly) * std::cos(inclination);
  return {x * std::cos(ascending_node) - y * std::sin(ascending_node),
          x * std::sin(ascending_node) + y * std::cos(ascending_node),
          radius_km * std::sin(anomaly) * std::sin(inclination)};
}

Position locate_satellite(const WalkerShell& shell, std::uint32_t satellite, double time_s) {
  const double radius_km = kEarthRadiusKm + shell.altitude_km;
  const std::uint32_t plane = satellite / shell.plane_size;
  const double plane_fraction = static_cast<double>(plane) / shell.plane_count;
  const double anomaly = 2 * pi * (satellite % shell.plane_size + plane_fraction) / shell.plane_size +
                         time_s * std::sqrt(kEarthGravitationalParameter / std::pow(radius_km, 3));
  return locate_on_circle(radius_km, shell.inclination, 2 * pi * plane_fraction, anomaly);
}

double get_range_km(const Position& first, const Position& second) {
  return std::hypot(first.x - second.x, first.y - second.y, first.z - second.z);
}

}  // namespace

double WalkerShell::get_min_altitude_km(std::uint32_t satellites_per_plane) {
  return std::max(500.0, (kAtmosphereRadiusKm + 1) / std::cos(pi / satellites_per_plane) - kEarthRadiusKm);
}

std::optional<double> WalkerShell::find_crosslink_delay_ms(std::uint32_t first, std::uint32_t second,
                                                           double time_s) const {
  const double range_km = get_range_km(locate_satellite(*this, first, time_s), locate_satellite(*this, second, time_s));
  const bool is_visible = std::hypot(range_km / 2, kAtmosphereRadiusKm) <= kEarthRadiusKm + altitude_km;
  return is_visible ? std::optional(range_km / kLightKmPerMs) : std::nullopt;
}

std::optional<double> WalkerShell::find_downlink_delay_ms(std::uint32_t satellite, GroundSite site,
                                                          double time_s) const {
  const Position station =
      locate_on_circle(kEarthRadiusKm, pi / 2, site.longitude + 2 * pi * time_s / kSiderealDaySeconds, site.latitude);
  const double delay_ms = get_range_km(locate_satellite(*this, satellite, time_s), station) / kLightKmPerMs;
  return delay_ms <= get_max_downlink_delay_ms() ? std::optional(delay_ms) : std::nullopt;
}

double WalkerShell::get_max_downlink_delay_ms() const {
  const double range_km =
      std::sqrt(std::pow(kEarthRadiusKm + altitude_km, 2) - std::pow(kEarthRadiusKm * std::cos(kMinElevation), 2)) -
      kEarthRadiusKm * std::sin(kMinElevation);
  return range_km / kLightKmPerMs;
}

}  // namespace crossflow
