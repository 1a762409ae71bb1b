//! Which machines a front's streams come from.
//!
//! A network of tunnels works for each pair of machines, and batches for each. On one, a front that hears a little from a
//! hundred machines is several times slower than one that hears as much from 25. So a machine's streams are kept together.

use std::{net::IpAddr, sync::Arc};

use serde::{Deserialize, Serialize};

/// A machine or, where there are hundreds, a few.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct District(pub u8);

impl From<IpAddr> for District {
    fn from(address: IpAddr) -> Self {
        let fold = |octets: &[u8]| octets.iter().fold(0u8, |sum, &octet| sum.wrapping_mul(101).wrapping_add(octet));
        Self(match address.to_canonical() {
            address if address.is_loopback() => 0,
            IpAddr::V4(address) => fold(&address.octets()),
            IpAddr::V6(address) => fold(&address.octets()),
        })
    }
}

/// How many of a front's streams that can still be moved are from each district.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Census(Arc<[u32]>);

impl Census {
    pub(super) fn of(&self, district: District) -> usize {
        self.0.get(usize::from(district.0)).map_or(0, |&streams| streams as usize)
    }

    /// Those that have any streams.
    pub(super) fn districts(&self) -> impl Iterator<Item = District> {
        (0..=u8::MAX).map(District).filter(|&district| self.of(district) > 0)
    }
}

impl FromIterator<District> for Census {
    fn from_iter<T: IntoIterator<Item = District>>(streams: T) -> Self {
        let mut counts = [0; 256];
        streams.into_iter().for_each(|district| counts[usize::from(district.0)] += 1);
        let used = counts.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1);
        Self(counts[..used].into())
    }
}
