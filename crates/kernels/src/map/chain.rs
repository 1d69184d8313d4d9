//! Many functions of cells, applied to a few cells at a time, so that those between stay in the cache.

use halocline_core::Link;

use crate::Aligned;

/// The cells that go through all the links together.
const STRIP: usize = 2048;

/// Applies one chain to any number of tiles.
pub struct ChainKernel {
    links: Vec<Link>,
    /// The strip that each link writes. One is used again once its last reader has run.
    places: Vec<usize>,
    strips: Vec<Aligned<64>>,
}

impl ChainKernel {
    /// For a chain with this many inputs.
    pub fn new(links: &[Link], inputs: usize) -> Self {
        let mut last_reader = vec![0; links.len()];
        let made = |link: &Link| {
            Vec::from_iter(link.inputs.iter().filter_map(|it| it.checked_sub(inputs)))
        };
        for (nth, link) in links.iter().enumerate() {
            made(link).into_iter().for_each(|it| last_reader[it] = nth);
        }
        let (mut places, mut free, mut count) = (Vec::new(), Vec::new(), 0);
        for (nth, link) in links.iter().enumerate() {
            places.push(free.pop().unwrap_or(count));
            count = count.max(places[nth] + 1);
            for earlier in made(link).into_iter().filter(|&it| last_reader[it] == nth) {
                if !free.contains(&places[earlier]) {
                    free.push(places[earlier]);
                }
            }
        }
        Self { links: links.into(), places, strips: (0..count).map(|_| <_>::default()).collect() }
    }

    /// About the most working memory that it takes.
    pub fn memory_bytes(&self) -> u64 {
        (self.strips.len() * STRIP * size_of::<f64>()) as u64
    }

    /// Fills `output`. The error is a link that fails, and the place of a cell at which it does.
    pub fn run(&mut self, inputs: &[&[u8]], output: &mut [u8]) -> Result<(), (&Link, usize)> {
        let Self { links, places, strips } = self;
        let size = links.last().expect("a chain has a link").map.output().size();
        let cells = output.len() / size;
        for (first, output) in (0..).step_by(STRIP).zip(output.chunks_mut(STRIP * size)) {
            let len = output.len() / size;
            for (nth, link) in links.iter().enumerate() {
                let mut own = std::mem::take(&mut strips[places[nth]]);
                let mut arguments = [&[][..]; super::ARGUMENTS];
                for (argument, &input) in arguments.iter_mut().zip(&link.inputs) {
                    *argument = match inputs.get(input) {
                        Some(all) => {
                            &all[first * (all.len() / cells)..][..len * (all.len() / cells)]
                        }
                        None => &strips[places[input - inputs.len()]],
                    };
                }
                let to = match nth + 1 == links.len() {
                    true => &mut *output,
                    false => own.reset(len * link.map.output().size()),
                };
                super::map(&link.map, &arguments, to).map_err(|place| (link, first + place))?;
                strips[places[nth]] = own;
            }
        }
        Ok(())
    }
}
