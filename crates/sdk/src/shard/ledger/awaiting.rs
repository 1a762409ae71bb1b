//! The parts that await their decisions, by number. They come in order, and mostly leave in order.

use std::collections::VecDeque;

use super::records::Voted;

#[derive(Default)]
pub(super) struct Awaiting {
    /// Ascending. They are apart from the parts, so that a search reads little.
    numbers: VecDeque<u64>,
    /// One that leaves out of turn leaves a hole. The first is never one.
    parts: VecDeque<Option<Voted>>,
    holes: usize,
}

impl Awaiting {
    pub(super) fn iter(&self) -> impl Iterator<Item = &Voted> {
        self.parts.iter().flatten()
    }

    pub(super) fn first(&self) -> Option<&Voted> {
        self.parts.front()?.as_ref()
    }

    fn place(&self, number: u64) -> Option<usize> {
        match (*self.numbers.front()?, *self.numbers.back()?) {
            (first, _) if number == first => Some(0),
            (_, last) if number >= last => (number == last).then_some(self.numbers.len() - 1),
            _ => self.numbers.binary_search(&number).ok(),
        }
    }

    pub(super) fn get(&self, number: u64) -> Option<&Voted> {
        self.parts[self.place(number)?].as_ref()
    }

    pub(super) fn insert(&mut self, part: Voted) {
        if let Some(place) = self.place(part.number) {
            self.holes -= usize::from(self.parts[place].replace(part).is_none());
        } else if self.numbers.back().is_none_or(|&last| last < part.number) {
            self.numbers.push_back(part.number);
            self.parts.push_back(Some(part));
        } else {
            let place = self.numbers.partition_point(|&number| number < part.number);
            self.numbers.insert(place, part.number);
            self.parts.insert(place, Some(part));
        }
    }

    pub(super) fn remove(&mut self, number: u64) -> Option<Voted> {
        let place = self.place(number)?;
        let part = self.parts[place].take()?;
        self.holes += 1;
        while self.parts.pop_front_if(|part| part.is_none()).is_some() {
            self.numbers.pop_front();
            self.holes -= 1;
        }
        if self.holes > self.parts.len() / 2 {
            self.parts.retain(Option::is_some);
            self.numbers = self.iter().map(|part| part.number).collect();
            self.holes = 0;
        }
        Some(part)
    }
}

impl FromIterator<Voted> for Awaiting {
    fn from_iter<I: IntoIterator<Item = Voted>>(parts: I) -> Self {
        let (mut parts, mut awaiting) = (Vec::from_iter(parts), Self::default());
        parts.sort_by_key(|part| part.number);
        parts.into_iter().for_each(|part| awaiting.insert(part));
        awaiting
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_is_an_ordered_map_whose_holes_never_outnumber_its_parts() {
        let (mut awaiting, mut model, mut random) = (Awaiting::default(), BTreeSet::new(), fastrand::Rng::with_seed(1));
        for step in 0..20_000 {
            let number = step / 20 + random.u64(..8);
            assert_eq!(awaiting.get(number).map(|part| part.number), model.get(&number).copied());
            if random.u8(..8) == 0 {
                awaiting.insert(Voted { number, ..Voted::default() });
                model.insert(number);
            } else {
                assert_eq!(awaiting.remove(number).map(|part| part.number), model.take(&number));
            }
            assert!(awaiting.iter().map(|part| &part.number).eq(&model));
            assert!(awaiting.parts.len() <= 2 * model.len());
        }
    }
}
