//! Extracts the commands of a Markdown page.
//!
//! Every `sh` block runs. In a `console` block, the lines after `$ ` run, and the other lines must
//! appear in their output. Comments of the form `<!-- example: DIRECTIVE -->` change that:
//!
//! | Directive | Effect |
//! | --- | --- |
//! | `skip REASON` | The next block does not run |
//! | `exit CODE` | The last command of the next block must exit with `CODE` |
//! | `any-output` | The output of the next block is not compared |
//! | `file NAME` | The next block, in any language, is written to `NAME` |
//! | `run SCRIPT` | Runs a script that readers do not see |
//! | `include PAGE` | Runs the examples of `PAGE` first, and keeps its replacements |
//! | `fragment NAME` | Includes `fragments/NAME.md`, which has setup or cases that readers do not need |
//! | `replace OLD => NEW` | Replaces text in all later blocks. `NEW` can use shell variables |

use anyhow::{Context, bail, ensure};

const FRAGMENT_DIRECTORY: &str = "crates/vfq/tests/cli/examples/fragments";

/// A shell command, and the lines that its output must contain.
pub struct Step {
    pub line: usize,
    pub command: String,
    pub expected_lines: Vec<String>,
}

/// The directives that apply to the next block.
#[derive(Default, PartialEq)]
struct BlockOptions {
    is_skipped: bool,
    accepts_any_output: bool,
    exit_code: Option<u8>,
    file_name: Option<String>,
}

#[derive(Default)]
struct PageParser {
    steps: Vec<Step>,
    options: BlockOptions,
    replacements: Vec<(String, String)>,
}

pub fn parse_page(text: &str) -> anyhow::Result<Vec<Step>> {
    let mut parser = PageParser::default();
    add_page(&mut parser, text).map(|()| parser.steps)
}

fn add_page(parser: &mut PageParser, text: &str) -> anyhow::Result<()> {
    let mut lines = (1..).zip(text.lines());
    while let Some((number, line)) = lines.next() {
        if let Some(start) = line.trim().strip_prefix("<!-- example:") {
            let mut directive = start.to_owned();
            while !directive.ends_with("-->") {
                directive =
                    format!("{directive}\n{}", lines.next().context("a comment has no end")?.1);
            }
            let result = parser.add_directive(number, directive.trim_end_matches("-->").trim());
            result.with_context(|| format!("line {number}"))?;
        } else if let Some((indentation, language)) =
            line.split_once("```").filter(|(start, _)| start.trim().is_empty())
        {
            let block =
                lines.by_ref().map(|(_, line)| line.strip_prefix(indentation).unwrap_or(line));
            let block = Vec::from_iter(block.take_while(|line| line.trim() != "```"));
            parser
                .add_block(number + 1, language, &block)
                .with_context(|| format!("line {number}"))?;
        }
    }
    ensure!(parser.options == BlockOptions::default(), "the last directive has no block");
    Ok(())
}

/// Returns the first of `expected_lines` that does not follow its predecessor in `output`.
pub fn find_missing_line<'a>(expected_lines: &'a [String], output: &str) -> Option<&'a String> {
    let mut actual_lines = output.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    expected_lines.iter().find(|line| {
        let expected = Vec::from_iter(line.split_whitespace());
        !expected.is_empty() && !actual_lines.any(|actual| matches_words(&expected, &actual))
    })
}

impl PageParser {
    fn add_directive(&mut self, line: usize, directive: &str) -> anyhow::Result<()> {
        match directive.split_once(char::is_whitespace) {
            None if directive == "any-output" => self.options.accepts_any_output = true,
            Some(("skip", _reason)) => self.options.is_skipped = true,
            Some(("exit", code)) => self.options.exit_code = Some(code.parse()?),
            Some(("file", name)) => self.options.file_name = Some(name.to_owned()),
            Some(("run", script)) => self.add_step(line, script.to_owned()),
            Some(("include", page)) => self.include_page(page)?,
            Some(("fragment", name)) => {
                self.include_page(&format!("{FRAGMENT_DIRECTORY}/{name}.md"))?
            }
            Some(("replace", texts)) => {
                let (old, new) = texts.split_once(" => ").context("expected OLD => NEW")?;
                self.replacements.push((old.to_owned(), new.to_owned()));
            }
            _ => bail!("invalid directive {directive:?}"),
        }
        Ok(())
    }

    fn include_page(&mut self, page: &str) -> anyhow::Result<()> {
        let text = std::fs::read_to_string(format!("{}/{page}", super::REPOSITORY));
        add_page(self, &text.with_context(|| format!("cannot read {page}"))?)
    }

    fn add_block(
        &mut self,
        first_line: usize,
        language: &str,
        lines: &[&str],
    ) -> anyhow::Result<()> {
        let options = std::mem::take(&mut self.options);
        match (language, options.file_name) {
            _ if options.is_skipped => return Ok(()),
            (_, Some(name)) => {
                let content =
                    lines.join("\n").replace('\\', r"\\").replace('$', r"\$").replace('`', r"\`");
                let command = format!("cat >{name} <<END_OF_FILE\n{content}\nEND_OF_FILE");
                self.add_step(first_line, self.replace_texts(&command, None));
            }
            ("sh" | "bash" | "shell", _) => {
                self.add_step(first_line, self.replace_texts(&lines.join("\n"), None))
            }
            ("console", _) => self.add_session(first_line, lines, options.accepts_any_output)?,
            _ => return Ok(()),
        }
        if let (Some(code), Some(Step { command, .. })) = (options.exit_code, self.steps.last_mut())
        {
            *command = format!(
                "code=0; {{ {command}\n}} || code=$?\n\
                 ((code == {code})) || {{ echo \"expected exit code {code}, got $code\"; false; }}"
            );
        }
        Ok(())
    }

    fn add_session(
        &mut self,
        first_line: usize,
        lines: &[&str],
        accepts_any_output: bool,
    ) -> anyhow::Result<()> {
        ensure!(
            lines.first().is_some_and(|line| line.starts_with("$ ")),
            "expected a command after $"
        );
        for (number, line) in (first_line..).zip(lines) {
            let (code, pattern) =
                (self.replace_texts(line, None), self.replace_texts(line, Some("...")));
            match (code.strip_prefix("$ "), self.steps.last_mut()) {
                (Some(command), _) => self.add_step(number, command.to_owned()),
                (None, Some(step)) if step.command.ends_with('\\') => {
                    step.command += &format!("\n{code}")
                }
                (None, Some(step)) if !accepts_any_output => step.expected_lines.push(pattern),
                (None, _) => {}
            }
        }
        Ok(())
    }

    fn add_step(&mut self, line: usize, command: String) {
        self.steps.push(Step { line, command, expected_lines: Vec::new() });
    }

    /// Applies the replacements to `text`, optionally with one `substitute` for all.
    fn replace_texts(&self, text: &str, substitute: Option<&str>) -> String {
        (self.replacements.iter())
            .fold(text.to_owned(), |text, (old, new)| text.replace(old, substitute.unwrap_or(new)))
    }
}

/// A word with `...` matches any words. A word with a digit or a bar matches any one word, since
/// counts, times and hashes vary, and so does a rule, whose width follows the numbers below it.
fn matches_words(expected: &[&str], actual: &[&str]) -> bool {
    match (expected, actual) {
        ([word, later @ ..], _) if word.contains("...") => {
            (0..=actual.len()).any(|count| matches_words(later, &actual[count..]))
        }
        ([word, later @ ..], [actual_word, actual @ ..]) => {
            let is_variable = word.contains(|character| matches!(character, '0'..='9' | '█'..='▏'))
                || word.bytes().all(|byte| b"-+".contains(&byte));
            (is_variable || word == actual_word) && matches_words(later, actual)
        }
        _ => expected.is_empty() && actual.is_empty(),
    }
}
