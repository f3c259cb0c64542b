#include "prices/price_solver.hpp"

#include <Eigen/SparseCholesky>
#include <optional>

namespace crossflow::prices {
namespace {

constexpr unsigned kMaxIterations = 60;
constexpr unsigned kMaxLineSearchSteps = 16;
/// The accepted imbalance of a node, relative to the largest idle rate of a link.
constexpr double kRelativeTolerance = 0.03;
/// Damping in proportion to a node's imbalance bounds its step where all of its links are saturated.
constexpr double kImbalanceDamping = 0.3;
/// A line search ends when the directional derivative has shrunk to this fraction.
constexpr double kLineSearchRatio = 0.3;

/// The negative gradient and the Hessian of the convex dual function. The Hessian is a Laplacian plus a diagonal.
struct Linearization {
  Eigen::VectorXd excess;  ///< Per node: admitted rate plus inflow minus outflow.
  Eigen::VectorXd diagonal;
  std::vector<double> edge_slopes;
};

void linearize_problem(const PriceProblem& problem, const Eigen::VectorXd& prices, Linearization& result) {
  result.excess.setZero(prices.size());
  result.diagonal.setZero(prices.size());
  result.edge_slopes.clear();
  const auto add_inflow = [&](std::size_t node, BytesPerSecond rate, double slope) {
    result.excess[node] += rate;
    result.diagonal[node] += slope;
  };
  for (const auto& source : problem.sources) {
    const ShareLevel level(prices[source.node], problem.reference_level, problem.price_offset);
    for (const FlowClaim& claim : source.claims) {
      const auto [rate, slope] = level.evaluate_claim(claim);
      add_inflow(source.node, rate, slope);
    }
  }
  for (const auto& edge : problem.edges) {
    const auto [rate, slope] = edge.law.evaluate_drop(prices[edge.from] - prices[edge.to]);
    add_inflow(edge.from, -rate, slope);
    add_inflow(edge.to, rate, slope);
    result.edge_slopes.push_back(slope);
  }
  for (const auto& boundary : problem.boundaries) {
    const auto [rate, slope] = boundary.law.evaluate_drop(prices[boundary.node] - boundary.price);
    add_inflow(boundary.node, -rate, slope);
  }
}

BytesPerSecond compute_tolerance(const PriceProblem& problem) {
  BytesPerSecond max_idle_rate = 1;
  for (const auto& edge : problem.edges) max_idle_rate = std::max(max_idle_rate, edge.law.get_idle_rate());
  for (const auto& boundary : problem.boundaries) {
    max_idle_rate = std::max(max_idle_rate, boundary.law.get_idle_rate());
  }
  return kRelativeTolerance * max_idle_rate;
}

class NewtonSolver {
 public:
  NewtonSolver(const PriceProblem& problem, std::span<const double> prices)
      : problem_(problem),
        tolerance_(compute_tolerance(problem)),
        prices_(Eigen::VectorXd::Map(prices.data(), std::ssize(prices))) {
    linearize_problem(problem_, prices_, state_);
  }

  [[nodiscard]] bool has_converged() const { return state_.excess.lpNorm<Eigen::Infinity>() < tolerance_; }
  [[nodiscard]] const Eigen::VectorXd& get_prices() const { return prices_; }

  void take_step() {
    state_.diagonal.array() += kImbalanceDamping * state_.excess.array().abs() + 1e-3 * tolerance_;
    if (problem_.edges.empty()) {
      direction_ = state_.excess.cwiseQuotient(state_.diagonal);
    } else {
      factorize_hessian();
      direction_ = factorization_->solve(state_.excess);
    }
    search_line();
  }

 private:
  void factorize_hessian() {
    entries_.clear();
    for (Eigen::Index node = 0; node < prices_.size(); ++node) entries_.emplace_back(node, node, state_.diagonal[node]);
    for (std::size_t index = 0; index < problem_.edges.size(); ++index) {
      const auto [column, row] = std::minmax(problem_.edges[index].from, problem_.edges[index].to);
      entries_.emplace_back(row, column, -state_.edge_slopes[index]);
    }
    Eigen::SparseMatrix<double> hessian(prices_.size(), prices_.size());
    hessian.setFromTriplets(entries_.begin(), entries_.end());
    if (!factorization_) factorization_.emplace().analyzePattern(hessian);
    factorization_->factorize(hessian);
  }

  /// Takes the full step unless it overshoots, and otherwise bisects toward the minimum along direction_.
  void search_line() {
    const double max_derivative = kLineSearchRatio * state_.excess.dot(direction_);
    origin_ = prices_;
    double lower_step = 0;
    double upper_step = 1;
    for (unsigned attempt = 0; attempt < kMaxLineSearchSteps; ++attempt) {
      const double step = attempt == 0 ? 1 : (lower_step + upper_step) / 2;
      prices_ = origin_ + step * direction_;
      linearize_problem(problem_, prices_, state_);
      const double derivative = -state_.excess.dot(direction_);
      if (std::abs(derivative) <= max_derivative || (attempt == 0 && derivative < 0)) return;
      (derivative < 0 ? lower_step : upper_step) = step;
    }
  }

  const PriceProblem& problem_;
  BytesPerSecond tolerance_;
  Eigen::VectorXd prices_;
  Eigen::VectorXd origin_;
  Eigen::VectorXd direction_;
  Linearization state_;
  std::vector<Eigen::Triplet<double>> entries_;
  std::optional<Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>>> factorization_;
};

}  // namespace

SolverOutcome solve_prices(const PriceProblem& problem, std::span<double> prices) {
  NewtonSolver solver(problem, prices);
  unsigned iteration_count = 0;
  for (; iteration_count < kMaxIterations && !solver.has_converged(); ++iteration_count) solver.take_step();
  if (!solver.get_prices().allFinite()) return {iteration_count, false};
  std::ranges::transform(solver.get_prices(), prices.begin(),
                         [](double price) { return std::clamp(price, -kMaxPrice, kMaxPrice); });
  return {iteration_count, solver.has_converged()};
}

}  // namespace crossflow::prices
