// Circular orbits in a Walker delta pattern around a spherical, rotating Earth.
#pragma once

#include <cstdint>
#include <optional>

namespace crossflow {

/// In radians.
struct GroundSite {
  double latitude = 0;
  double longitude = 0;
};

/// Satellites are numbered plane by plane.
struct WalkerShell {
  std::uint32_t plane_count = 0;
  std::uint32_t plane_size = 0;
  double altitude_km = 0;
  double inclination = 0;  ///< In radians.

  /// Returns the lowest usual altitude at which the neighbours in a plane see each other above the atmosphere.
  static double get_min_altitude_km(std::uint32_t satellites_per_plane);

  /// Returns nullopt if the Earth or its atmosphere is in the way.
  [[nodiscard]] std::optional<double> find_crosslink_delay_ms(std::uint32_t first, std::uint32_t second,
                                                              double time_s) const;
  /// Returns nullopt below an elevation of 10 degrees.
  [[nodiscard]] std::optional<double> find_downlink_delay_ms(std::uint32_t satellite, GroundSite site,
                                                             double time_s) const;
  [[nodiscard]] double get_max_downlink_delay_ms() const;
};

}  // namespace crossflow
