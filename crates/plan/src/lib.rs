//! Measured rates in; shares, routes and a forecast out.
