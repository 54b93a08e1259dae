#include "desugar/number.h"

#include <gmpxx.h>

#include <algorithm>
#include <cstdlib>

namespace lazuli::desugar {

namespace {

mpz_class integer_value(std::string_view integer) {
  if (integer.starts_with("0x")) return mpz_class(std::string(integer.substr(2)), 16);
  if (integer.starts_with("0o")) return mpz_class(std::string(integer.substr(2)), 8);
  if (integer.starts_with("0b")) return mpz_class(std::string(integer.substr(2)), 2);
  return mpz_class(std::string(integer), 10);
}

// The C library reads hexadecimal too, but not octal or binary.
std::string for_c_library(std::string_view number) {
  return number.starts_with("0o") || number.starts_with("0b") ? decimal_digits(number) : std::string(number);
}

}  // namespace

int64_t wrapped_value(std::string_view integer) {
  return static_cast<int64_t>(integer_value(integer).get_ui());
}

std::optional<int64_t> small_value(std::string_view integer) {
  const mpz_class value = integer_value(integer);
  return value.fits_slong_p() ? std::optional(value.get_si()) : std::nullopt;
}

std::string decimal_digits(std::string_view integer) { return integer_value(integer).get_str(); }

double nearest_double(std::string_view number) { return std::strtod(for_c_library(number).c_str(), nullptr); }

float nearest_float(std::string_view number) { return std::strtof(for_c_library(number).c_str(), nullptr); }

Quotient lowest_terms(std::string_view fraction) {
  const size_t letter = std::min(fraction.find('e'), fraction.size());
  int64_t exponent = letter == fraction.size() ? 0 : std::stol(std::string(fraction.substr(letter + 1)));
  std::string digits(fraction.substr(0, letter));
  if (const size_t point = digits.find('.'); point != std::string::npos) {
    digits.erase(point, 1);
    exponent -= static_cast<int64_t>(digits.size() - point);
  }
  mpq_class value(integer_value(digits));
  mpz_class scale;
  mpz_ui_pow_ui(scale.get_mpz_t(), 10, std::abs(exponent));
  (exponent < 0 ? value.get_den() : value.get_num()) *= scale;
  value.canonicalize();
  return {value.get_num().get_str(), value.get_den().get_str()};
}

}  // namespace lazuli::desugar
