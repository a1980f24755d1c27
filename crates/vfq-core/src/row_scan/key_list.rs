//! The encoding of a non-empty list of ascending keys. `docs/row-index.md` specifies it.
//!
//! A *run* is a maximal sequence of keys in which only the last digit changes, by 1. The first key
//! of a run omits the digits that it shares with the previous key. No bits encode a list that
//! repeats a key, descends or splits a run.

use smallvec::SmallVec;

use super::CellError;
use super::bits::{BitReader, BitWriter, FieldModel, count_bits};
use super::keys::Digit;

const RUN_MODEL: FieldModel = FieldModel::new(1);

/// What the encoder and the decoder remember of one digit.
struct DigitState {
    /// The digit of the previous key.
    value: u64,
    /// The least digit of all previous keys.
    min_value: u64,
    /// For the increase, if this is the first digit that changes.
    gap_model: FieldModel,
    /// For the distance from `min_value`, if an earlier digit changes.
    offset_model: FieldModel,
}

impl DigitState {
    #[inline]
    fn new(value: u64) -> Self {
        let model = FieldModel::new(0);
        Self { value, min_value: value, gap_model: model, offset_model: model }
    }
}

/// Writes the `digits` of `keys`, each of which starts with its words.
#[inline(always)]
pub fn write_keys<'a>(
    writer: &mut BitWriter,
    digits: &[Digit],
    mut keys: impl Iterator<Item = &'a [u64]>,
) {
    let (Some(last), Some(mut previous_key)) = (digits.last(), keys.next()) else { return };
    let mut states = SmallVec::<[DigitState; 8]>::new();
    for digit in digits {
        let value = digit.extract_value(previous_key);
        writer.write_bits(value, count_bits(digit.radix - 1));
        states.push(DigitState::new(value));
    }
    let (states, last_index) = (&mut states[..], digits.len() - 1);
    let (mut run_model, mut successor_count) = (RUN_MODEL, 0);
    for key in keys {
        let previous_key = std::mem::replace(&mut previous_key, key);
        if key[last.word_index].wrapping_sub(previous_key[last.word_index]) == last.weight
            && states[last_index].value + 1 < last.radix
            && key[..last.word_index].iter().eq(&previous_key[..last.word_index])
        {
            states[last_index].value += 1;
            successor_count += 1;
            continue;
        }
        writer.write_integer(&mut run_model, std::mem::take(&mut successor_count));
        let mut has_same_prefix = true;
        for (index, (digit, state)) in digits.iter().zip(&mut *states).enumerate() {
            let value = digit.extract_value(key);
            if !has_same_prefix {
                let wrapped_value =
                    if value < state.min_value { value + digit.radix } else { value };
                writer.write_integer(&mut state.offset_model, wrapped_value - state.min_value);
            } else if value != state.value {
                has_same_prefix = false;
                (index..=last_index)
                    .rev()
                    .for_each(|next| writer.write_bits((next == index).into(), 1));
                let min_value = state.value + 1 + u64::from(index == last_index);
                writer.write_integer(&mut state.gap_model, value.wrapping_sub(min_value));
            }
            (state.value, state.min_value) = (value, state.min_value.min(value));
        }
    }
    writer.write_integer(&mut run_model, successor_count);
    digits.iter().for_each(|_| writer.write_bits(0, 1));
}

/// Replaces `words` with those of at most `max_key_count` keys, whose other digits are zero.
#[inline(always)]
pub fn read_keys(
    reader: &mut BitReader,
    digits: &[Digit],
    max_key_count: usize,
    words: &mut Vec<u64>,
) -> Result<(), CellError> {
    words.clear();
    let Some(last) = digits.last() else {
        words.push(0);
        return if max_key_count > 0 { Ok(()) } else { Err(CellError::TooManyCells) };
    };
    let mut states = SmallVec::<[DigitState; 8]>::new();
    for digit in digits {
        let value = reader.read_bits(count_bits(digit.radix - 1));
        states.push(DigitState::new(check_digit(digit, value)?));
    }
    let (states, last_index) = (&mut states[..], digits.len() - 1);
    let (mut run_model, mut remaining_count) = (RUN_MODEL, max_key_count as u64);
    loop {
        let start = words.len();
        words.resize(start + last.word_index + 1, 0);
        for (digit, state) in digits.iter().zip(&*states) {
            words[start + digit.word_index] += state.value * digit.weight;
        }
        let first_value = states[last_index].value;
        states[last_index].value = read_digit(reader, &mut run_model, last, first_value)?;
        let run_length = states[last_index].value - first_value + 1;
        remaining_count = remaining_count.checked_sub(run_length).ok_or(CellError::TooManyCells)?;
        let mut last_word = words[start + last.word_index];
        for _ in 1..run_length {
            (start..start + last.word_index).for_each(|index| words.push(words[index]));
            last_word += last.weight;
            words.push(last_word);
        }

        let Some(index) = (0..digits.len()).rfind(|_| reader.read_bits(1) == 1) else {
            return Ok(());
        };
        let DigitState { value, gap_model, .. } = &mut states[index];
        let min_value = *value + 1 + u64::from(index == last_index);
        *value = read_digit(reader, gap_model, &digits[index], min_value)?;
        for (digit, state) in digits[index + 1..].iter().zip(&mut states[index + 1..]) {
            let value = state.min_value + read_digit(reader, &mut state.offset_model, digit, 0)?;
            state.value = value.checked_sub(digit.radix).unwrap_or(value);
            state.min_value = state.min_value.min(state.value);
        }
    }
}

/// Reads a value of `digit` as its distance from `min_value`.
#[inline(always)]
fn read_digit(
    reader: &mut BitReader,
    model: &mut FieldModel,
    digit: &Digit,
    min_value: u64,
) -> Result<u64, CellError> {
    let distance = reader.read_integer(model).ok_or(CellError::Malformed)?;
    check_digit(digit, distance.saturating_add(min_value))
}

#[inline(always)]
fn check_digit(digit: &Digit, value: u64) -> Result<u64, CellError> {
    if value < digit.radix { Ok(value) } else { Err(CellError::InvalidKey) }
}
