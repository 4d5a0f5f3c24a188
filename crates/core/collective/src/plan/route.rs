//! What happens to one stripe, and where.

/// What one site does with the values of earlier steps, which are named by their indices.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Action {
    /// The site's own value.
    Bring,
    /// A value that another site has, over this hop.
    Receive { step: usize, hop: usize },
    /// `split` is the first site of the right value, if the order matters.
    Merge { left: usize, right: usize, split: Option<usize> },
    /// A taker's share of the whole result.
    Cut { whole: usize, taker: usize },
    /// The site's ranks get this value.
    Keep { step: usize },
}

impl Action {
    pub fn inputs(self) -> impl Iterator<Item = usize> {
        let (first, second) = match self {
            Self::Bring => (None, None),
            Self::Merge { left, right, .. } => (Some(left), Some(right)),
            Self::Receive { step, .. } | Self::Cut { whole: step, .. } | Self::Keep { step } => {
                (Some(step), None)
            }
        };
        first.into_iter().chain(second)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Step {
    pub site: usize,
    pub action: Action,
    /// The size of its value, in stripes.
    pub width: f64,
    /// The steps that take its value.
    pub users: Vec<usize>,
}

/// The steps of one stripe. Each comes after those whose values it takes.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Route {
    pub steps: Vec<Step>,
    /// The first step whose value has all that the sites bring.
    pub whole: usize,
}

impl Route {
    pub fn add(&mut self, site: usize, action: Action, width: f64) -> usize {
        let index = self.steps.len();
        action.inputs().for_each(|input| self.steps[input].users.push(index));
        self.steps.push(Step { site, action, width, users: Vec::new() });
        index
    }

    /// Each hop that is taken, with the width of the value that takes it.
    pub fn crossings(&self) -> impl Iterator<Item = (usize, f64)> {
        self.steps.iter().filter_map(|step| match step.action {
            Action::Receive { hop, .. } => Some((hop, step.width)),
            _ => None,
        })
    }
}
